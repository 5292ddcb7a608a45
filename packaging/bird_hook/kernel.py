"""The kernel's routes over one interface, in every table and both address families.

It asks through netlink, since the kernel then does the filtering, and finds a multipath route by
any of its hops. `ip route show dev` misses those.
"""

import errno
import os
import socket
import struct
from dataclasses import dataclass
from ipaddress import IPv4Network, IPv6Network, ip_network
from typing import Iterator

from bird_hook import Refusal

Network = IPv4Network | IPv6Network

_SOL_NETLINK, _GET_STRICT_CHK = 270, 12
_RTM_GETROUTE, _REQUEST_DUMP, _NLMSG_ERROR, _NLMSG_DONE = 26, 0x301, 2, 3
_RTA_DST, _RTA_OIF, _RTA_GATEWAY, _RTA_MULTIPATH, _RTA_VIA = 1, 4, 5, 9, 18
_RTN_UNICAST, _LOCAL_TABLE, _BY_KERNEL, _BY_BIRD = 1, 255, 2, 12
_HEADER, _ROUTE, _ATTRIBUTE = struct.Struct("IHHII"), struct.Struct("8BI"), struct.Struct("HH")


@dataclass(frozen=True)
class Route:
    network: Network
    has_gateway: bool
    maker: int = _BY_BIRD

    @property
    def is_birds(self) -> bool:
        return self.maker == _BY_BIRD


def index_of(interface: str) -> int:
    try:
        return socket.if_nametoindex(interface)
    except OSError:
        raise Refusal(f"the router has no interface {interface}") from None


class Routes:
    def __init__(self, interface: str) -> None:
        index = index_of(interface)
        try:
            self._all = [route for family in (socket.AF_INET, socket.AF_INET6)
                         for route in _dump(family, index)]
        except OSError as error:
            raise Refusal(f"cannot list the routes over {interface}: {error}") from None
        # Those of the interface's own addresses.
        self.subnets = {route.network for route in self._all
                        if route.maker == _BY_KERNEL and not route.has_gateway}

    def leads_beyond(self, route: Route) -> bool:
        return route.has_gateway or route.network not in self.subnets

    def crossing(self) -> list[Route]:
        """One that is marked dead or `linkdown` counts, since it comes back with the link."""
        return list(filter(self.leads_beyond, self._all))


def _parts(data: bytes, header: struct.Struct) -> Iterator[tuple[int, bytes]]:
    """Messages and attributes both begin with a size and a kind."""
    at = 0
    while at < len(data):
        size, kind = header.unpack_from(data, at)[:2]
        yield kind, data[at + header.size:at + size]
        at += (size + 3) & ~3


def _dump(family: int, index: int) -> Iterator[Route]:
    body = _ROUTE.pack(family, 0, 0, 0, 0, 0, 0, _RTN_UNICAST, 0) + struct.pack(
        "HHI", 8, _RTA_OIF, index)
    with socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, socket.NETLINK_ROUTE) as line:
        line.setsockopt(_SOL_NETLINK, _GET_STRICT_CHK, 1)
        line.send(_HEADER.pack(_HEADER.size + len(body), _RTM_GETROUTE, _REQUEST_DUMP, 1, 0) + body)
        while True:
            for kind, message in _parts(line.recv(1 << 16), _HEADER):
                if kind in (_NLMSG_ERROR, _NLMSG_DONE):
                    if (code := -struct.unpack_from("i", message)[0]) not in (0, errno.ENOENT):
                        raise OSError(code, os.strerror(code))
                    return
                its_family, length, _, _, table, maker = _ROUTE.unpack_from(message)[:6]
                # A kernel without IPv6 answers for all of its families instead.
                if its_family == family and table != _LOCAL_TABLE:
                    has = dict(_parts(message[_ROUTE.size:], _ATTRIBUTE))
                    start = has.get(_RTA_DST, bytes(4 if family == socket.AF_INET else 16))
                    yield Route(ip_network((start, length), strict=False),
                                bool(has.keys() & {_RTA_GATEWAY, _RTA_MULTIPATH, _RTA_VIA}), maker)
