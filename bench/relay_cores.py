"""Keeps each host's kernel work on that host's cores, so that it can be counted.

A plain veth runs the receiver's kernel on the sender's core, and so charges it to the wrong
program. Here a port receives as a network card with interrupt moderation does: it is polled.
"""

import os
import socket
from collections import Counter
from dataclasses import dataclass
from pathlib import Path
from typing import Callable, Container, Iterable, Sequence

from bench.affinity import confined_to
from lab.network import BACKPLANE_INTERFACE, TAP_EAST, TAP_WEST, UPLINK
from lab.plan import Host
from lab.runtime import Lab, run
from lab.wiring import BACKPLANE, INTERNET, east_port, west_port

# Microseconds between polls, for a port that carries claims and for any other.
PROMPT, LAZY = 200, 1000
FOR_EVER = 2**31 - 1
_threads_on: Counter[int] = Counter()


def cpu_seconds(pids: Iterable[int]) -> float:
    return sum(int(path.read_text().split()[0]) / 1e9
               for pid in pids for path in Path(f"/proc/{pid}").glob("task/*/schedstat"))


def stolen_seconds() -> float:
    """For which a virtual machine's cores have waited for its host."""
    return int(Path("/proc/stat").read_text().split()[8]) / os.sysconf("SC_CLK_TCK")


@dataclass(frozen=True)
class Cores:
    """Those of the program under test, and those of everything else."""

    measured: list[int]
    others: list[int]

    @staticmethod
    def split(measured: int) -> "Cores":
        cores = sorted(os.sched_getaffinity(0))
        return Cores(cores[-measured:], cores[:-measured] or cores)


def pin(pid: int, cores: Sequence[int]) -> None:
    """A relay's shards get a core each."""
    for task in Path(f"/proc/{pid}/task").iterdir():
        name = (task / "comm").read_text().strip()
        own = [cores[int(name.removeprefix("shard"))]] if name.startswith("shard") else cores
        os.sched_setaffinity(int(task.name), own)


def shell(lab: Lab, host: Host | str, *lines: str) -> None:
    lab.output(host, ["sh", "-ec", "\n".join(lines)])


def mask_of(cores: Sequence[int]) -> str:
    digits = f"{sum(1 << core for core in cores):x}"
    return ",".join(digits[max(end - 8, 0):end] for end in reversed(range(len(digits), 0, -8)))


def steer(lab: Lab, host: Host, interface: str, cores: Sequence[int]) -> None:
    """Spreads the host's own TCP over these cores, so that its port is soon polled again."""
    shell(lab, host, f"for q in /sys/class/net/{interface}/queues/rx-*; do",
          f"echo {mask_of(cores)} > $q/rps_cpus; done")


def _poll(lab: Lab, host: Host | str, interface: str, every_us: int,
          idle_polls: int = FOR_EVER) -> None:
    # A veth polls only with GRO on, which `gro_max_size` may keep from merging. Unless it also
    # forwards UDP, it leaves out what comes from a sender with segmentation offload.
    device = f"/sys/class/net/{interface}"
    shell(lab, host, f"ethtool -K {interface} gro on rx-udp-gro-forwarding on",
          f"echo {every_us * 1000} > {device}/gro_flush_timeout",
          f"echo {idle_polls} > {device}/napi_defer_hard_irqs")


def _send_blank(port: str) -> None:
    with socket.socket(socket.AF_PACKET, socket.SOCK_RAW) as raw:
        raw.sendto(bytes(60), (port, 0))


def poll_on_cores(lab: Lab, host: Host, interface: str, every_us: int, cores: Sequence[int],
                  peer: Host | str, port: str,
                  send: Callable[[str], object] = _send_blank) -> None:
    """A queue for each core. `port` is the far end of the interface, at `peer`.

    Polling stays for good on the core that a queue's first frame came from, so the link must be
    quiet until then. `send` makes that frame.
    """
    _poll(lab, host, interface, every_us)
    for queue, core in enumerate(cores):
        senders = f"/sys/class/net/{port}/queues/tx-{queue}/xps_cpus"
        if len(cores) > 1:
            shell(lab, peer, f"echo {mask_of([core])} > {senders}")
        with confined_to([core]), lab.inside(peer):
            send(port)
        if len(cores) > 1:
            shell(lab, peer, f"echo 0 > {senders}")


def poll_in_threads(lab: Lab, host: Host | str, interface: str, every_us: int,
                    cores: Sequence[int], idle_polls: int = FOR_EVER) -> set[int]:
    """Returns the threads, one for each queue."""
    def threads() -> set[int]:
        rows = map(str.split, run(["ps", "-o", "pid=,comm=", "--ppid", 2]).splitlines())
        return {int(row[0]) for row in rows if row[1].startswith(f"napi/{interface}"[:15])}

    _poll(lab, host, interface, every_us, idle_polls)
    before = threads()
    shell(lab, host, f"echo 1 > /sys/class/net/{interface}/threaded")
    started = threads() - before
    for pid in sorted(started):
        # XDP picks the next queue by its core, so a thread that moved would reorder frames.
        core = min(cores, key=_threads_on.__getitem__)
        _threads_on[core] += 1
        os.sched_setaffinity(pid, [core])
        # A veth's ring holds 256 frames, and overflows if its thread waits behind a program.
        os.setpriority(os.PRIO_PROCESS, pid, -20)
    return started


def deepen(lab: Lab, host: Host | str, interface: str) -> None:
    """A veth's ring holds 256 frames. With a queue before it, a full ring drops none."""
    shell(lab, host, f"tc qdisc add dev {interface} root pfifo limit 4096")


def set_queues(lab: Lab, host: Host, interface: str, peer: str, port: str, inward: int,
               outward: int) -> None:
    """At both ends of a wire, since a veth hands each queue's frames to its peer's same queue."""
    shell(lab, host, f"ethtool -L {interface} rx {inward} tx {outward}")
    shell(lab, peer, f"ethtool -L {port} rx {outward} tx {inward}")


def set_relay_apart(lab: Lab, relay: Host, cores: Cores) -> None:
    """Its ports are received on its own cores, and the link simulators' ends on the others."""
    for interface, fabric, every_us in ((UPLINK, INTERNET, LAZY),
                                        (BACKPLANE_INTERFACE, BACKPLANE, PROMPT)):
        set_queues(lab, relay, interface, fabric, relay.name, *2 * [len(cores.measured)])
        poll_on_cores(lab, relay, interface, every_us, cores.measured, fabric, relay.name)
        for thread in poll_in_threads(lab, fabric, relay.name, every_us // 2, cores.others):
            # The relay's frames can wait in a queue. A tap's cannot, so its far ends go first.
            os.setpriority(os.PRIO_PROCESS, thread, -5)
        deepen(lab, relay, interface)
        deepen(lab, fabric, relay.name)


def tap_ports(tap: Host) -> list[tuple[str, str, str]]:
    """Each interface, with the link simulator and the port at its far end."""
    return [(BACKPLANE_INTERFACE, BACKPLANE, tap.name), (TAP_WEST, INTERNET, west_port(tap.name)),
            (TAP_EAST, INTERNET, east_port(tap.name))]


def set_tap_apart(lab: Lab, tap: Host, cores: Cores, lossless: Container[str] = ()) -> None:
    """Likewise, but by one queue, and only while frames keep coming, as there may be many taps.

    XDP sends past any queue into a ring of 256 frames, so a tap that catches up outruns a far end
    that is polled, or that runs on another core. A `lossless` interface has a ring for each core,
    which that core empties after each of its polls. That work then counts as the tap's.
    """
    for interface, fabric, port in tap_ports(tap):
        set_queues(lab, tap, interface, fabric, port, 1, 1)
        poll_in_threads(lab, tap, interface, PROMPT, cores.measured, idle_polls=1)
        if interface in lossless:
            shell(lab, fabric, f"ethtool -L {port} rx {max(cores.measured) + 1}")
        else:
            poll_in_threads(lab, fabric, port, PROMPT, cores.others, idle_polls=4)
        deepen(lab, fabric, port)
