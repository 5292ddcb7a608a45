"""How busy each part of a lab is, so that a run shows what has filled."""

import os
import time
from collections import defaultdict
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Iterable, Mapping, Sequence

from bench.busy_time import busy_seconds
from lab.plan import Host
from lab.runtime import NAMESPACES, Lab
from lab.wiring import BACKPLANE, INTERNET


@dataclass(frozen=True)
class Use:
    """Of some threads, or of some cores."""

    cores: float
    busiest: float  # as a share of the time
    count: int


def _threads_of_programs(lab: Lab) -> dict[str, list[int]]:
    plan = lab.plan
    hosts: dict[str, Sequence[Host | str]] = {
        "tap: daemon": plan.taps, "relay": plan.relays, "crowd": [plan.abroad], "links": [INTERNET],
        "backplane's links": [BACKPLANE], "decoys": plan.decoys, "origin": [plan.origin]}
    parts = {(NAMESPACES / lab.namespace(host)).stat().st_ino: part
             for part, its in hosts.items() for host in its}
    threads: dict[str, list[int]] = defaultdict(list)
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError, KeyError):
            part = parts[(process / "ns/net").stat().st_ino]
            # It spins on the tap's cores.
            if (process / "comm").read_text() != "tap-replay\n":
                threads[part] += map(int, os.listdir(process / "task"))
    return {part: threads[part] for part in hosts}


def _run_time(thread: int) -> float:
    with suppress(OSError):
        return int(Path(f"/proc/{thread}/schedstat").read_text().split()[0]) / 1e9
    return 0


class PartTimes:
    """From its construction. A thread's time includes the kernel's work that interrupted it."""

    def __init__(self, lab: Lab, cores: Mapping[str, Iterable[int]]) -> None:
        self._threads = _threads_of_programs(lab)
        self._cores = cores
        self._since, self._before = time.monotonic(), self._read()

    def _read(self) -> dict[str, list[float]]:
        return {**{part: [*map(_run_time, its)] for part, its in self._threads.items()},
                **{f"cores of {part}": [busy_seconds([core]) for core in its]
                   for part, its in self._cores.items()}}

    def uses(self) -> dict[str, Use]:
        seconds, now = time.monotonic() - self._since, self._read()
        shares = {part: [max(0, after - before) / seconds
                         for before, after in zip(self._before[part], now[part])] for part in now}
        return {part: Use(sum(its), max(its), len(its)) for part, its in shares.items() if its}
