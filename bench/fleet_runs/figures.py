"""The figures of a large run, on one machine or on many."""

from typing import Any

from bench import users
from bench.report import Figure
from lab.promises.verdict import TELLS, VIOLATIONS, Verdict

Row = dict[str, Any]


def _load_time(loads: list[Row], share: float) -> float:
    return users.quantile([users.seconds(load) for load in loads], share)


def _same_pages(direct: list[Row], loads: list[Row]) -> list[Row]:
    wanted = {(load["user"], load["index"]) for load in loads}
    return [load for load in direct if (load["user"], load["index"]) in wanted]


def pages(loads: list[Row], direct: list[Row]) -> list[Figure]:
    """The rate is taken over the middle four fifths of the run, when all users are browsing."""
    direct = _same_pages(direct, loads)
    starts = [load["start_ns"] / 1e9 for load in loads]
    first, span = min(starts), max(starts) - min(starts)
    middle = [load for load, start in zip(loads, starts)
              if load["ok"] and 0.1 * span <= start - first < 0.9 * span]
    return [
        Figure("page loads", len(middle) / (0.8 * span), "/s"),
        Figure("useful traffic", sum(load["bytes_down"] for load in middle) / span / 1e8, "Gbit/s"),
        Figure("failed page loads", 100 * sum(not load["ok"] for load in loads) / len(loads), "%"),
        Figure("page load, median", _load_time(loads, 0.5), "s", _load_time(direct, 0.5),
               ratio_at_most=2),
        Figure("page load, p99", _load_time(loads, 0.99), "s", _load_time(direct, 0.99),
               ratio_at_most=5),
    ]


def promises(verdict: Verdict) -> list[Figure]:
    counts = verdict.counts
    apart = sum(count for what, count in counts.items() if what.startswith("not_hidden"))
    return [
        Figure("handoffs", counts["handoffs"], at_least=1),
        Figure("refused flows", counts["fallbacks"]),
        Figure("ordinary flows", counts["ordinary"]),
        Figure("streams", counts["streams"]),
        Figure("streams cut by a relay crash", counts["streams_cut_by_crash"]),
        Figure("new stream after a crash, p99", users.quantile(verdict.recovery_seconds, 0.99),
               "s"),
        *(Figure(title, counts[what], at_most=0) for what, title in (VIOLATIONS | TELLS).items()),
        Figure("cases that the design does not hide", apart),
    ]
