"""Ordinary datagrams between a routed lab's two routers, to count what a fault costs others."""

import select
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from ipaddress import ip_network
from itertools import count, cycle
from threading import Event
from typing import Iterator

from lab.plan import EAST, WEST, Host
from lab.routers import FAMILIES, PREFIXES
from lab.runtime import Lab

PER_SECOND = 2000
# For each router and address family, so that every link gets its share.
_SOURCES = 48
_PORT = 9000
_SO_RCVBUFFORCE, _BUFFER = 33, 8 << 20
_LONGEST_SECONDS = 3600


def _addresses(router: Host, family: int) -> list[str]:
    """The last of the router's prefix, which no host has."""
    return [str(ip_network(PREFIXES[router][family])[-2 - i]) for i in range(_SOURCES)]


def _open(lab: Lab, router: Host, family: int, stack: ExitStack) -> list[socket.socket]:
    addresses = _addresses(router, family)
    lab.output(router, ["ip", "-batch", "-"],
               "".join(f"address replace {each} dev lo {'nodad' * (family == 6)}\n"
                       for each in addresses))
    kind = socket.AF_INET if family == 4 else socket.AF_INET6
    with lab.inside(router):
        sockets = [stack.enter_context(socket.socket(kind, socket.SOCK_DGRAM)) for _ in addresses]
    for each, address in zip(sockets, addresses):
        each.bind((address, _PORT))
        each.setblocking(False)
    sockets[0].setsockopt(socket.SOL_SOCKET, _SO_RCVBUFFORCE, _BUFFER)
    return sockets


@contextmanager
def sending(lab: Lab) -> Iterator[dict[int, int]]:
    """Both ways and in both families. Afterwards it holds when each lost one was sent (ns)."""
    missing: dict[int, int] = {}
    is_over = Event()

    def receive(seconds: float) -> None:
        while readable := select.select(receivers, [], [], seconds)[0]:
            for each in readable:
                missing.pop(int(each.recv(32)), None)

    def send() -> None:
        began = time.monotonic()
        for number, (sender, target) in zip(count(), cycle(ways)):
            if is_over.is_set() or number > _LONGEST_SECONDS * PER_SECOND:
                break
            missing[number] = time.time_ns()
            with suppress(OSError):  # With no route it is lost too.
                sender.sendto(b"%d" % number, (target, _PORT))
            if number % 8 == 0:
                receive(0)
                time.sleep(max(0, began + number / PER_SECOND - time.monotonic()))
        receive(0.5)

    with ExitStack() as stack, ThreadPoolExecutor(1) as pool:
        ends = [(_open(lab, router, family, stack), _addresses(peer, family)[0])
                for router, peer in ((WEST, EAST), (EAST, WEST)) for family in FAMILIES]
        receivers = [sockets[0] for sockets, _ in ends]
        ways = [(sockets[i], target) for i in range(_SOURCES) for sockets, target in ends]
        sender = pool.submit(send)
        try:
            yield missing
        finally:
            is_over.set()
            sender.result()
