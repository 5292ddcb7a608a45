"""Pages: as people read, all at one instant, and while relays die."""

import statistics
import threading

from bench import users
from bench.page_parts.beds import Trial
from bench.report import Figure
from bench.users import Run, lines, overhead, quantile, seconds
from lab import faults, states
from lab.runtime import Argv


def _pages(count: int, *reading: float) -> Argv:
    return ["browse", "--pages", count, "--reading", *reading, "--seconds", 86400]


def _proxied_pages(trial: Trial, *more: object) -> list[Run]:
    """The users start over one reading time, or their first pages would be a flash crowd."""
    reading = trial.args.reading
    return users.through_proxy(trial.lab, trial.clients,
                               [*_pages(trial.args.pages, *reading), *more],
                               spread=statistics.mean(reading))


def _direct_pages(trial: Trial) -> list[Run]:
    return users.direct(trial.lab, trial.clients, _pages(trial.args.pages, 0, 0), at_once=24)


def _load_time(name: str, ours: list[Run], direct: list[Run], share: float,
               most: float | None = None) -> Figure:
    mine, theirs = (quantile([seconds(line) for line in lines(runs)], share)
                    for runs in (ours, direct))
    return Figure(name, mine, "s", theirs, ratio_at_most=most)


def _failed(name: str, ours: list[Run], direct: list[Run], most: float | None = 0) -> Figure:
    mine, theirs = (sum(not line["ok"] for line in lines(runs)) for runs in (ours, direct))
    return Figure(name, mine, f"of {len(lines(ours))}", theirs, at_most=most)


def _loads(name: str, trial: Trial, ours: list[Run], direct: list[Run]) -> list[Figure]:
    return [
        _load_time(f"{name}, median", ours, direct, 0.5, trial.bed.median_ratio),
        _load_time(f"{name}, p90", ours, direct, 0.9),
        _load_time(f"{name}, p99", ours, direct, 0.99, 3),
        _failed(f"{name}, failed", ours, direct),
        Figure(f"{name}, wire per useful byte", overhead(ours), "", overhead(direct),
               at_most=trial.bed.wire),
        Figure(f"{name}, flows a page", sum(run.flows for run in ours) / len(lines(ours)),
               at_most=trial.bed.flows)]


def _left_in_the_dark(trial: Trial) -> Figure:
    """A user with no decoy that could carry a page has no time to measure, but is owed a cause."""
    others = [client for client in trial.lab.plan.clients if client not in trial.clients]
    runs = users.through_proxy(trial.lab, others, _pages(1, 0, 0)) if others else []
    untold = sum(not line["ok"] and not states.was_told_why(trial.lab, client, states.end_of(line))
                 for client, run in zip(others, runs) for line in run.lines)
    return Figure("users with too little room who got neither a page nor the cause", untold,
                  f"of {len(others)}", at_most=0)


def browsing(trial: Trial) -> list[Figure]:
    direct = _direct_pages(trial)
    return [*_loads("page load", trial, _proxied_pages(trial), direct),
            _left_in_the_dark(trial)]


def crowd(trial: Trial) -> list[Figure]:
    """Every user loads a page at the same instant."""
    page: Argv = ["browse", "--pages", 1]
    direct = users.direct(trial.lab, trial.clients, page, at_once=len(trial.clients))
    return _loads("flash crowd", trial, users.through_proxy(trial.lab, trial.clients, page), direct)


def kill(trial: Trial) -> list[Figure]:
    """One relay in eight dies while users browse, and stays dead."""
    direct = _direct_pages(trial)
    halfway = statistics.mean(trial.args.reading) * trial.args.pages / 2
    for relay in trial.lab.plan.relays[::8]:
        threading.Timer(halfway, faults.kill, (trial.lab, relay)).start()
    ours = _proxied_pages(trial)
    return [_load_time("with a relay killed, p99", ours, direct, 0.99, 5),
            _failed("with a relay killed, failed", ours, direct, None)]
