"""A program that embeds the client, and dials by it for whoever asks in SOCKS 5.

usage: embedder.py LIBRARY STATE_FOLDER BUNDLE_FILE FINGERPRINT PORT
"""

import ctypes
import socket
import sys
from contextlib import suppress
from pathlib import Path
from threading import Thread

_WORDS_OF_SETTINGS = 22
_NAME, _IPV4 = 3, 1


def _copy(source: socket.socket, sink: socket.socket) -> None:
    sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    with suppress(OSError):
        while data := source.recv(2**18):
            sink.sendall(data)
        sink.shutdown(socket.SHUT_WR)


def _serve(api: ctypes.CDLL, client: ctypes.c_void_p, program: socket.socket) -> None:
    def read(size: int) -> bytes:
        return program.recv(size, socket.MSG_WAITALL)

    with program:
        read(read(2)[1])
        program.sendall(b"\5\0")
        kind = read(4)[3]
        family, size = (socket.AF_INET, 4) if kind == _IPV4 else (socket.AF_INET6, 16)
        host = read(read(1)[0]) if kind == _NAME else socket.inet_ntop(family, read(size)).encode()
        if (dialled := api.refract_dial(client, host, int.from_bytes(read(2)), None)) < 0:
            return
        with socket.socket(fileno=dialled) as stream:
            program.sendall(b"\5\0\0\1" + bytes(6))
            upward = Thread(target=_copy, args=(program, stream))
            upward.start()
            _copy(stream, program)
            upward.join()


def main() -> None:
    library, state, bundle, publisher, port = sys.argv[1:]
    api = ctypes.CDLL(library)
    api.refract_start.restype = ctypes.c_void_p
    settings = (ctypes.c_char_p * _WORDS_OF_SETTINGS)(
        8 * _WORDS_OF_SETTINGS, state.encode(), Path(bundle).read_bytes(), publisher.encode())
    if not (client := ctypes.c_void_p(api.refract_start(settings, None))):
        sys.exit("the client did not start")
    with socket.create_server(("127.0.0.1", int(port))) as listener:
        while True:
            Thread(target=_serve, args=(api, client, listener.accept()[0])).start()


if __name__ == "__main__":
    main()
