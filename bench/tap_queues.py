"""A lab's tap with several queues on each port, on cores dealt out as docs/tap.md asks."""

import os
from dataclasses import dataclass
from typing import Sequence

from bench.relay_cores import (PROMPT, deepen, mask_of, poll_in_threads, shell, start_threads,
                               tap_ports)
from lab.network import BACKPLANE_INTERFACE
from lab.plan import Host
from lab.runtime import Lab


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


def _set_queues(lab: Lab, tap: Host, interface: str, fabric: str, port: str, inward: int,
                outward: int) -> None:
    shell(lab, tap, f"ethtool -L {interface} rx {inward}")
    shell(lab, fabric, f"ethtool -L {port} tx {inward} rx {outward}")


def set_up(lab: Lab, tap: Host, cores: TapCores, wire_cores: list[int]) -> dict[str, list[int]]:
    """Returns the threads of each port. A flow's hash picks its queue, as on a card."""
    threads = {}
    for interface, fabric, port in tap_ports(tap):
        if interface == BACKPLANE_INTERFACE:
            _set_queues(lab, tap, interface, fabric, port, len(cores.backplane), 1)
            threads[interface] = [*poll_in_threads(lab, tap, interface, PROMPT, cores.backplane, 1)]
            poll_in_threads(lab, fabric, port, PROMPT, wire_cores, idle_polls=4)
        else:
            # As on a card, each core sends by a ring of its own.
            _set_queues(lab, tap, interface, fabric, port, len(cores.link), len(cores.in_xdp))
            shell(lab, tap, f"ethtool -K {interface} gro on rx-udp-gro-forwarding on")
            threads[interface] = start_threads(lab, tap, interface)
            # They stand for a card's interrupts, so they wait neither for a timer nor for a core.
            for thread, core in zip(threads[interface], cores.link, strict=True):
                os.sched_setaffinity(thread, [core])
                os.sched_setscheduler(thread, os.SCHED_FIFO, os.sched_param(2))
            # The sending core empties that ring itself, and hands the lab's frames on.
            shell(lab, fabric, f"for queue in /sys/class/net/{port}/queues/rx-*; do",
                  f"echo {mask_of(wire_cores)} > $queue/rps_cpus; done")
        deepen(lab, fabric, port)
    return threads
