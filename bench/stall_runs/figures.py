"""Judges the runs against their targets, and against what makes a run mean anything."""

import math

from bench.report import Figure
from bench.stall_runs.record import Run
from bench.users import quantile

# A host may have stood still for this much more or less of the time than it was to.
_STALL_TOLERANCE = 0.03
# A crowd's links work in ticks of 1 ms. Far beyond that, the rig or the crowd was short of cores.
_LATEST_LINKS_MS = 10
_CARRIED_SHARE, _CELLS_SLOWER, _REAL_SLOWER, _NEAR_PLAIN_PERCENT = 0.9, 2, 1.4, 1


def _wait(run: Run, share: float) -> float:
    return quantile([page.wait for page in run.pages], share)


def _failed(run: Run) -> int:
    return sum(bool(page.error) for page in run.pages)


def _against(run: Run, calm: Run, slower: float, carried: float | None = None) -> list[Figure]:
    # An infinite baseline would meet any target.
    median = _wait(calm, 0.5) if math.isfinite(_wait(calm, 0.5)) else math.nan
    return [
        Figure(f"{run.name}: pages carried", run.carried, "/s", calm.carried, at_least=carried),
        Figure(f"{run.name}: median page", _wait(run, 0.5), "s", median, ratio_at_most=slower),
        Figure(f"{run.name}: p99", _wait(run, 0.99), "s", _wait(calm, 0.99)),
        Figure(f"{run.name}: pages that failed", _failed(run), "", _failed(calm)),
        Figure(f"{run.name}: plain flows", run.plain_percent, "%", calm.plain_percent),
        Figure(f"{run.name}: wire bytes for each useful one", run.wire, "", calm.wire)]


def of_cells(run: Run, calm: Run) -> list[Figure]:
    return _against(run, calm, _CELLS_SLOWER, _CARRIED_SHARE * run.offered)


def of_daemons(run: Run, calm: Run) -> list[Figure]:
    return _against(run, calm, _REAL_SLOWER)


def of_near_decoy(run: Run) -> list[Figure]:
    """Its baselines are the load that was offered, and direct loads."""
    return [
        Figure(f"{run.name}: plain flows", run.plain_percent, "%", at_most=_NEAR_PLAIN_PERCENT),
        Figure(f"{run.name}: pages carried", run.carried, "/s", run.offered),
        Figure(f"{run.name}: median page", _wait(run, 0.5), "s",
               quantile([load.seconds for load in run.direct.values()], 0.5)),
        Figure(f"{run.name}: pages that failed", _failed(run)),
        Figure(f"{run.name}: wire bytes for each useful one", run.wire)]


def flaws(run: Run) -> list[str]:
    """Why the run says nothing about the product."""
    return [*(f"{run.name}: the rig lost {count} frames {place}"
              for place, count in run.lost.items() if count),
            *(f"{run.name}: {host} stood still for {made:.0%} of the time, not {wanted:.0%}"
              for host, (wanted, made) in run.stalled.items()
              if abs(made - wanted) > _STALL_TOLERANCE),
            *[f"{run.name}: the links were up to {run.links_late_ms:g} ms late at p99"]
            * (not run.links_late_ms <= _LATEST_LINKS_MS)]


def of_validity(runs: list[Run]) -> list[Figure]:
    return [Figure("frames that the rig lost", sum(sum(run.lost.values()) for run in runs),
                   at_most=0),
            Figure("invalid runs", sum(bool(flaws(run)) for run in runs), at_most=0),
            Figure("wrong bytes", sum(page.error == "wrong bytes" for run in runs
                                      for page in run.pages), at_most=0)]
