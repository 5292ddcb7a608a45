"""Makes a tap or a relay stand still again and again, as a virtual machine does on a busy host.

Two things keep to one seeded schedule. `lab-stall` stops the daemon, and the link simulators hold
every frame for the host, so that its kernel and a tap's data path have nothing to work on either.
The kernel's timers and the clocks go on. See docs/reference/lab.md.
"""

import json
import time
from collections import defaultdict
from contextlib import contextmanager
from dataclasses import asdict, dataclass
from typing import Iterator, Mapping, Sequence

from lab import links, network, station
from lab.errors import LabError
from lab.plan import Host
from lab.runtime import BIN, Lab
from lab.wiring import BACKPLANE, INTERNET

JOB = "stalls"
# For the link simulators and `lab-stall` to be ready for the first stall.
_LEAD_NS = 200_000_000
_LONGEST_SECONDS = 3600


@dataclass(frozen=True)
class Stalls:
    ms: float = 40  # of each
    share: float = 0.3  # of the time


def _hold_frames(lab: Lab, host: Host, schedule: Mapping[str, float]) -> None:
    ports = defaultdict(list)
    for cable in network.cables(lab.plan, host):
        ports[cable.fabric].append(cable.port)
    if ports.keys() - {INTERNET, BACKPLANE}:
        raise LabError(f"{host.name} cannot be stalled: real routers bring its frames")
    for fabric, names in ports.items():
        links.ask(lab, fabric, {"stalls": dict.fromkeys(names, schedule)})


def start(lab: Lab, host: Host, stalls: Stalls = Stalls(),
          seconds: float = _LONGEST_SECONDS) -> None:
    """They end by themselves after that long."""
    if host not in lab.plan.nodes:
        raise LabError(f"{host.name} is not a node of the station")
    stop(lab, host)
    lab.check_running(host, station.JOB)
    first = time.monotonic_ns() + _LEAD_NS
    schedule = {**asdict(stalls), "seed": lab.plan.random("stalls", host.name).getrandbits(63),
                "from_ns": first, "until_ns": first + round(seconds * 1e9)}
    _hold_frames(lab, host, schedule)
    lab.log(host, JOB).unlink(missing_ok=True)
    lab.spawn(host, JOB, [BIN / "lab-stall", lab.pid(host, station.JOB), json.dumps(schedule)])


def stop(lab: Lab, host: Host) -> None:
    if JOB in lab.jobs(host):
        lab.stop(host, JOB)
        lab.forget(host, JOB)
        _hold_frames(lab, host, {"ms": 0, "share": 0, "seed": 0, "from_ns": 0, "until_ns": 0})


@contextmanager
def stalling(lab: Lab, hosts: Sequence[Host], stalls: Stalls = Stalls()) -> Iterator[None]:
    try:
        for host in hosts:
            start(lab, host, stalls)
        yield
    finally:
        for host in hosts:
            stop(lab, host)


def made(lab: Lab, host: Host) -> list[tuple[float, float]]:
    """When its daemon was really stopped and continued since `start`, by time.monotonic()."""
    said = lab.log(host, JOB).read_text()
    try:
        rows = [json.loads(line) for line in said.split("\n")[:-1]]
    except ValueError:
        raise LabError(f"{host.name} was not stalled: {said.strip()}") from None
    return [(row["start_ns"] / 1e9, row["end_ns"] / 1e9) for row in rows]


def share_of(spans: list[tuple[float, float]], since: float, until: float) -> float:
    """Of the time between those two."""
    stood = sum(max(0, min(end, until) - max(start, since)) for start, end in spans)
    return stood / (until - since)
