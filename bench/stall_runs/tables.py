"""Where the time went, as Markdown tables with a column for each run."""

from statistics import mean, median
from typing import Callable, Iterator

from bench.crowds import Load
from bench.spread.breakdown import PHASES, print_table
from bench.stall_runs.record import WON, Run
from bench.users import quantile

_WAITS = {"tunnel": "a tunnel", "link": "the user's link", "turn": "a turn, under rationing",
          "handoff": "room downward, with a flow on its way",
          "room_down": "room downward, with none", "room_up": "room upward",
          "flight": "paths, queues and the origin"}
Cells = dict[str, str]


def _ranked(run: Run) -> list[Load]:
    """A page that failed has waited longest."""
    return sorted(run.pages, key=lambda page: (page.wait, page.seconds))


def typical(run: Run) -> list[Load]:
    """The middle fifth."""
    count = len(run.pages)
    return _ranked(run)[count * 2 // 5:count * 3 // 5 + 1]


def slowest(run: Run) -> list[Load]:
    """The last 1%."""
    return _ranked(run)[len(run.pages) * 99 // 100:]


def _times(run: Run) -> Cells:
    def spread(values: list[float]) -> str:
        return "; ".join(f"{quantile(values, share):.2f}" for share in (0.5, 0.9, 0.99))

    whole = [page for page in run.pages if not page.error]
    return {**{name: spread([*map(phase, whole)]) for name, phase in PHASES.items()},
            "Whole page, with those that failed": spread([page.wait for page in run.pages]),
            "The limit": spread(run.limits(run.pages))}


def _waits(run: Run, some: list[Load]) -> Cells:
    limits = run.limits(some)
    return {"Seconds": f"{mean(page.seconds for page in some):.2f}",
            **{f"Waiting for {text}": f"{mean(page.waits.get(name, 0) for page in some):.2f}"
               for name, text in _WAITS.items()},
            "The limit": f"{mean(limits):.2f}" if limits else "-",
            "MB that came": f"{median(page.bytes for page in some) / 1e6:.1f}",
            "Failed": f"{sum(bool(page.error) for page in some)} of {len(some)}"}


def _station(run: Run) -> Cells:
    return {"Pages a second: offered; carried": f"{run.offered:g}; {run.carried:.1f}",
            **{f"Computing in {part}: cores; ms a page":
               f"{cores:.2f}; {1e3 * cores / max(run.carried, 1e-3):.0f}"
               for part, cores in run.computing.items()},
            "Shards that ration, %": f"{100 * run.rationing:.0f}",
            **({"Hosts stood still, %": "; ".join(f"{100 * made:.0f}"
                                                  for _, made in run.stalled.values())}
               if run.stalled else {}),
            **({"Links late at p99, ms": f"{run.links_late_ms:g}"} if run.direct else {})}


def _plain(run: Run) -> Cells:
    return {"All flows": str(run.flows.total()), "Plain, %": f"{run.plain_percent:.1f}",
            **{f"`{cause}`": f"{100 * count / run.flows.total():.1f}"
               for cause, count in run.flows.most_common() if cause != WON}}


_TABLES: dict[str, Callable[[Run], Cells]] = {
    "Seconds: median; 90%; 99%": _times,
    "A typical page": lambda run: _waits(run, typical(run)),
    "The slowest 1%": lambda run: _waits(run, slowest(run)),
    "The station": _station, "Causes of plain flows": _plain}


def lines(runs: list[Run]) -> Iterator[tuple[list[str], list[list[str]]]]:
    """Each table's head and rows."""
    for title, cells_of in _TABLES.items():
        columns = [cells_of(run) for run in runs]
        names = dict.fromkeys(name for column in columns for name in column)
        yield ([title, *(run.name for run in runs)],
               [[name, *(column.get(name, "") for column in columns)] for name in names])


def show(runs: list[Run]) -> None:
    for head, rows in lines(runs):
        print_table(head, rows)
