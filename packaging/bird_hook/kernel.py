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
from typing import Iterable, Iterator

from bird_hook import Refusal

Network = IPv4Network | IPv6Network

_SOL_NETLINK, _GET_STRICT_CHK = 270, 12
_RTM_GETROUTE, _REQUEST_DUMP, _NLMSG_ERROR, _NLMSG_DONE = 26, 0x301, 2, 3
_RTA_DST, _RTA_OIF, _RTA_GATEWAY, _RTA_MULTIPATH, _RTA_VIA = 1, 4, 5, 9, 18
_RTM_NEWROUTE, _RTM_NEWNEXTHOP, _RTA_NH_ID = 24, 104, 30
_ROUTES_AND_NEXT_HOPS = 0x40 | 0x400 | 1 << 31
# In one go, so that a flood of changes cannot hold an answer up.
_MOST_NEWS = 5000
_RTN_UNICAST, _RTN_LOCAL, _BY_KERNEL, _BY_BIRD = 1, 2, 2, 12
_ALL_TABLES, _LOCAL_TABLE = 0, 255
_HEADER, _ROUTE, _ATTRIBUTE = struct.Struct("IHHII"), struct.Struct("8BI"), struct.Struct("HH")
_HOP = struct.Struct("HxxI")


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


def leads_beyond(route: Route, subnets: Iterable[Network]) -> bool:
    """An IGP may list any part of a link's own subnets, such as the address of a dead port."""
    return route.has_gateway or not any(
        route.network.network_address in each and route.network.prefixlen >= each.prefixlen
        for each in subnets)


class Routes:
    def __init__(self, interface: str) -> None:
        index = index_of(interface)
        try:
            self._all = [route for family in (socket.AF_INET, socket.AF_INET6)
                         for table in (_ALL_TABLES, _LOCAL_TABLE)
                         for route in _dump(family, index, table)]
        except OSError as error:
            raise Refusal(f"cannot list the routes over {interface}: {error}") from None
        # The interface's own addresses, and their subnets.
        self.subnets = {route.network for route in self._all
                        if route.maker == _BY_KERNEL and not route.has_gateway}

    def crossing(self) -> list[Route]:
        """One that is marked dead or `linkdown` counts, since it comes back with the link."""
        return [route for route in self._all if leads_beyond(route, self.subnets)]


class Watch:
    """Tells whether a route crosses an interface. A listing takes tenths of a second beside a full
    table, so an empty one stands until the kernel announces a change that could concern it."""

    def __init__(self) -> None:
        self._news = socket.socket(socket.AF_NETLINK, socket.SOCK_RAW | socket.SOCK_NONBLOCK,
                                   socket.NETLINK_ROUTE)
        self._news.bind((0, _ROUTES_AND_NEXT_HOPS))
        self._uncrossed: set[int] = set()

    def crossing(self, interface: str) -> Route | None:
        index = index_of(interface)
        self._read_news()
        if index in self._uncrossed:
            return None
        if routes := Routes(interface).crossing():
            return routes[0]
        self._uncrossed.add(index)
        return None

    def _read_news(self) -> None:
        for _ in range(_MOST_NEWS):
            try:
                data = self._news.recv(1 << 16)
            except BlockingIOError:
                return
            except OSError:  # Some were lost.
                self._uncrossed.clear()
                continue
            for kind, message in _parts(data, _HEADER):
                if kind == _RTM_NEWROUTE and self._uncrossed:
                    self._note_route(dict(_parts(message[_ROUTE.size:], _ATTRIBUTE)))
                elif kind == _RTM_NEWNEXTHOP:
                    self._uncrossed.clear()
        self._uncrossed.clear()

    def _note_route(self, has: dict[int, bytes]) -> None:
        if _RTA_NH_ID in has:
            self._uncrossed.clear()
        self._uncrossed -= {*struct.unpack("I", has.get(_RTA_OIF, bytes(4))),
                            *(index for index, _ in _parts(has.get(_RTA_MULTIPATH, b""), _HOP))}


def _parts(data: bytes, header: struct.Struct) -> Iterator[tuple[int, bytes]]:
    """Each begins with its size, and then has its kind or, if it is a hop, its interface."""
    at = 0
    while at < len(data):
        size, kind = header.unpack_from(data, at)[:2]
        yield kind, data[at + header.size:at + size]
        at += (size + 3) & ~3


def _dump(family: int, index: int, wanted_table: int) -> Iterator[Route]:
    """Of the local table it gives the addresses, and of the others the routes that forward."""
    is_local = wanted_table == _LOCAL_TABLE
    route_type = _RTN_LOCAL if is_local else _RTN_UNICAST
    body = _ROUTE.pack(family, 0, 0, 0, wanted_table, _BY_KERNEL * is_local, 0, route_type, 0)
    body += struct.pack("HHI", 8, _RTA_OIF, index)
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
                if its_family == family and (table == _LOCAL_TABLE) == is_local:
                    has = dict(_parts(message[_ROUTE.size:], _ATTRIBUTE))
                    start = has.get(_RTA_DST, bytes(4 if family == socket.AF_INET else 16))
                    yield Route(ip_network((start, length), strict=False),
                                bool(has.keys() & {_RTA_GATEWAY, _RTA_MULTIPATH, _RTA_VIA}), maker)
