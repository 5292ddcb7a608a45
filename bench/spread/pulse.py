"""How long, and how often, the cores of the taps and relays stood still."""

from collections import defaultdict
from pathlib import Path
from typing import Sequence

from bench.spread.breakdown import print_table
from bench.users import quantile
from lab.plan import Host
from lab.promises.record import rows
from lab.runtime import BIN, Lab

_JOB = "pulse"
_LENGTHS_MS = 2, 10, 25, 50, 100, 250


def start(lab: Lab, node: Host, cores: Sequence[int], seconds: float) -> None:
    lab.spawn(node, _JOB, [BIN / "lab-pulse", round(seconds), *cores])


def _shares(path: Path, since: float, until: float) -> list[float]:
    """Of its worst core's time, in stalls of at least each length."""
    by_core = defaultdict[int, list[float]](list)
    for row in rows(path):
        if since <= row["start_ns"] / 1e9 < until:
            by_core[row["core"]].append((row["end_ns"] - row["start_ns"]) / 1e6)
    worst = max(by_core.values(), key=sum, default=list[float]())
    return [sum(ms for ms in worst if ms >= least) / 1e3 / (until - since) for least in _LENGTHS_MS]


def report(results: Path, since: float, until: float) -> None:
    """Between two calendar times."""
    lines = []
    for kind in ("tap", "relay"):
        nodes = [_shares(path, since, until) for path in results.rglob(f"{kind}*.{_JOB}.log")]
        lines.append([f"{len(nodes)} {kind}s", *(
            "; ".join(f"{100 * quantile(list(shares), at):.1f}" for at in (0.5, 0.9, 1))
            for shares in zip(*nodes))])
    print_table(["% of the time in stalls: median machine; 90%; most",
                 *(f"{least} ms or more" for least in _LENGTHS_MS)], lines)
