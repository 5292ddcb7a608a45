"""UDP in the lab: a program that uses SOCKS5's UDP ASSOCIATE, and one that goes direct."""

import ipaddress
import socket

from lab import station
from lab.errors import LabError
from lab.plan import Host
from lab.runtime import Lab

Peer = tuple[str, int]
PATIENCE = 60
_IPV4, _NAME, _IPV6 = 1, 3, 4


def encode(peer: Peer) -> bytes:
    host, port = peer
    try:
        raw = ipaddress.ip_address(host).packed
        address = bytes([_IPV4 if len(raw) == 4 else _IPV6]) + raw
    except ValueError:
        address = bytes([_NAME, len(host)]) + host.encode()
    return address + port.to_bytes(2)


def decode(data: bytes) -> tuple[bytes, Peer]:
    """What follows the address that `data` starts with, and that address."""
    end = {_IPV4: 5, _IPV6: 17, _NAME: 2 + data[1]}[data[0]]
    host = data[2:end].decode() if data[0] == _NAME else str(ipaddress.ip_address(data[1:end]))
    return data[end + 2:], (host, int.from_bytes(data[end:end + 2]))


class Plain:
    """A UDP socket on a host, for both address families."""

    def __init__(self, lab: Lab, host: Host | str) -> None:
        with lab.inside(host):
            self.socket = socket.socket(socket.AF_INET6, socket.SOCK_DGRAM)
        self.socket.bind(("::", 0))
        self.socket.settimeout(PATIENCE)
        self.port: int = self.socket.getsockname()[1]

    def send(self, payload: bytes, peer: Peer) -> None:
        host, port = peer
        self.socket.sendto(payload, (host if ":" in host else f"::ffff:{host}", port))

    def receive(self) -> tuple[bytes, Peer]:
        payload, (host, port, *_) = self.socket.recvfrom(1 << 16)
        return payload, (host.removeprefix("::ffff:"), port)

    def close(self) -> None:
        self.socket.close()


class Proxied(Plain):
    """The same through the proxy on a client's host."""

    def __init__(self, lab: Lab, host: Host | str, port: int = station.PROXY_PORT,
                 password: str = "", proxy: str = "127.0.0.1") -> None:
        super().__init__(lab, host)
        with lab.inside(host):
            self.control = socket.create_connection((proxy, port), PATIENCE)
        greeting, welcome = b"\5\1\0", b"\5\0"
        if password:
            greeting = b"\5\1\2\1\1u" + bytes([len(password)]) + password.encode()
            welcome = b"\5\2\1\0"
        self.control.sendall(greeting + b"\5\3\0" + encode(("0.0.0.0", 0)))
        reply = b"".join(self.control.recv(1) for _ in range(len(welcome) + 10))
        if not reply.startswith(welcome + b"\5\0"):
            raise LabError(f"the proxy refused an association: {reply.hex()}")
        _, self.proxy = decode(reply[-7:])

    def send(self, payload: bytes, peer: Peer) -> None:
        super().send(bytes(3) + encode(peer) + payload, self.proxy)

    def receive(self) -> tuple[bytes, Peer]:
        return decode(super().receive()[0][3:])

    def close(self) -> None:
        self.control.close()
        super().close()
