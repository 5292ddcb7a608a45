"""The ways in which a program asks the proxy for a connection."""

import asyncio
import socket
from enum import IntEnum

from lab.datagrams import Peer, decode, encode
from lab.station import PROXY_PORT

CONNECT, ASSOCIATE = 1, 3


class Via(IntEnum):
    """How a stream names its site. The first is what a run has unless it asks for others."""

    SOCKS_NAME = 0
    SOCKS_ADDRESS = 1
    HTTP_CONNECT = 2
    HTTP_PLAIN = 3  # an `http://` request
    DIRECT_NAME = 4  # These three go to a site that `--direct` names.
    DIRECT_ADDRESS = 5
    DIRECT_PLAIN = 6


DIRECT = (Via.DIRECT_NAME, Via.DIRECT_ADDRESS, Via.DIRECT_PLAIN)
TUNNELLED = tuple(via for via in Via if via not in DIRECT)
BY_ADDRESS = (Via.SOCKS_ADDRESS, Via.DIRECT_ADDRESS)
PLAIN = (Via.HTTP_PLAIN, Via.DIRECT_PLAIN)


def port_for(via: Via) -> int:
    return PROXY_PORT + 1 if via in DIRECT else PROXY_PORT


class Refusal(ConnectionRefusedError):
    def __init__(self, code: int) -> None:
        super().__init__()
        self.code = code  # of SOCKS or HTTP


async def read_exactly(link: socket.socket, size: int) -> bytes:
    data = b""
    while len(data) < size:
        if not (more := await asyncio.get_running_loop().sock_recv(link, size - len(data))):
            raise EOFError
        data += more
    return data


async def read_head(link: socket.socket) -> bytes:
    """Takes no byte of the body."""
    head = b""
    while not head.endswith(b"\r\n\r\n"):
        head += await read_exactly(link, 1 if head.endswith((b"\r", b"\n")) else 4)
    return head


async def expect_success(link: socket.socket) -> None:
    if (status := int((await read_head(link)).split()[1])) != 200:
        raise Refusal(status)


async def reach(link: socket.socket, words: bytes, port: int = PROXY_PORT) -> None:
    await asyncio.get_running_loop().sock_connect(link, ("127.0.0.1", port))
    await asyncio.get_running_loop().sock_sendall(link, words)


async def socks(link: socket.socket, command: int, peer: Peer, port: int = PROXY_PORT) -> Peer:
    """Returns the address in the proxy's reply."""
    await reach(link, b"\5\1\0", port)
    await read_exactly(link, 2)
    await asyncio.get_running_loop().sock_sendall(link, bytes([5, command, 0]) + encode(peer))
    _, failure, _, family = await read_exactly(link, 4)
    if failure:
        raise Refusal(failure)
    return decode(bytes([family]) + await read_exactly(link, (4 if family == 1 else 16) + 2))[1]
