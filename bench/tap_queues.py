"""A lab's tap with several queues on each port, on cores dealt out as docs/design/tap.md asks."""

import socket
from contextlib import contextmanager
from dataclasses import dataclass
from itertools import cycle
from typing import Iterator, Sequence

from bench.relay_cores import (PROMPT, deepen, mask_of, poll_in_threads, poll_on_cores, set_queues,
                               shell, tap_ports)
from lab.network import BACKPLANE_INTERFACE, TAP_EAST, TAP_WEST
from lab.plan import Host
from lab.runtime import Lab

_SO_BUSY_POLL = 46


@dataclass(frozen=True)
class TapCores:
    # Each serves one queue of either link port, in the order of the queues.
    link: list[int]
    # Each serves one queue of that port.
    backplane: list[int]
    daemon: list[int]

    @staticmethod
    def among(cores: Sequence[int], link: int, backplane: int, daemon: int) -> "TapCores":
        """The first of `cores`, which must be consecutive. If they are too few, parts share them.

        XDP sends into the queue whose number is its core's, modulo the number of queues.
        """
        count = min(link + backplane, len(cores))
        in_xdp = sorted(cores[:count], key=lambda core: core % count)
        return TapCores(in_xdp[:link], in_xdp[link:] or in_xdp,
                        [*cores[count:count + daemon]] or in_xdp[-1:])

    @property
    def in_xdp(self) -> list[int]:
        return sorted({*self.link, *self.backplane})

    @property
    def all(self) -> list[int]:
        return sorted({*self.in_xdp, *self.daemon})


def _poll_link_port(lab: Lab, tap: Host, interface: str, fabric: str, port: str,
                    cores: list[int]) -> list[socket.socket]:
    """Returns a socket for each queue, a read of which polls it.

    Linux ties a socket to the queue that its datagram came by. None can, once the tap runs.
    """
    with lab.inside(tap):
        handles = [socket.socket(type=socket.SOCK_DGRAM) for _ in cores]
    waiting = iter(handles)

    def tie(far_end: str) -> None:
        handle = next(waiting)
        handle.bind(("", 0))
        with socket.socket(type=socket.SOCK_DGRAM) as sender:
            sender.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, far_end.encode())
            sender.setsockopt(socket.SOL_SOCKET, socket.SO_BROADCAST, 1)
            sender.sendto(b"", ("<broadcast>", handle.getsockname()[1]))
        handle.settimeout(10)
        handle.recv(1)
        handle.setsockopt(socket.SOL_SOCKET, _SO_BUSY_POLL, 1)
        handle.set_inheritable(True)

    poll_on_cores(lab, tap, interface, PROMPT, cores, fabric, port, tie)
    return handles


def set_up(lab: Lab, tap: Host, cores: TapCores, wire_cores: list[int],
           other_cores: list[int]) -> list[socket.socket]:
    """A flow's hash picks its queue, as on a card. Returns a socket that polls each link queue."""
    handles = []
    for interface, fabric, port in tap_ports(tap):
        if interface == BACKPLANE_INTERFACE:
            set_queues(lab, tap, interface, fabric, port, len(cores.backplane), 1)
            # A few shards' hashes would be uneven. They are dealt evenly to the wires' cores.
            for queue in range(min(len(cores.backplane), len(wire_cores))):
                shell(lab, fabric, f"echo {mask_of(wire_cores[queue::len(cores.backplane)])}"
                                   f" > /sys/class/net/{port}/queues/tx-{queue}/xps_cpus")
            # With no thread, it would take turns with the far end of the client's port. Each
            # datagram holds several frames, so that end would fall behind and lose them.
            poll_in_threads(lab, tap, interface, PROMPT, cores.backplane)
            poll_in_threads(lab, fabric, port, PROMPT // 2, wire_cores)
        else:
            # As on a card, each core sends by a ring of its own. Here it also empties that ring.
            set_queues(lab, tap, interface, fabric, port, len(cores.link), len(cores.in_xdp))
            handles += _poll_link_port(lab, tap, interface, fabric, port, cores.link)
            # The relays' packets are many, so other cores take them from there.
            for queue, core in zip(range(len(cores.link), len(cores.in_xdp)), cycle(other_cores)):
                shell(lab, fabric,
                      f"echo {mask_of([core])} > /sys/class/net/{port}/queues/rx-{queue}/rps_cpus")
        deepen(lab, fabric, port)
    return handles


@contextmanager
def polled_by_reads(lab: Lab, tap: Host) -> Iterator[None]:
    """While a program polls the link's queues, each read would reset a timer that is due soon."""
    def poll_every(microseconds: int) -> None:
        shell(lab, tap, *(f"echo {1000 * microseconds} > /sys/class/net/{each}/gro_flush_timeout"
                          for each in (TAP_WEST, TAP_EAST)))

    poll_every(10_000)
    yield
    poll_every(PROMPT)
