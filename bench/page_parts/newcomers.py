"""Clients on their first run."""

import math
import shutil
import statistics
import time
from dataclasses import dataclass

from bench import users
from bench.page_parts.beds import Trial
from bench.report import Figure
from bench.users import lines, quantile
from lab import faults, station
from lab.plan import Host
from lab.runtime import Argv, Lab, in_parallel

_PAGE: Argv = ["browse", "--pages", 1, "--timeout", 60]


@dataclass
class _FirstRun:
    """Seconds count from the client's start."""

    first_byte: float
    page: float
    stored_megabytes: float
    peak_megabytes: float


def _first_run(lab: Lab, client: Host) -> _FirstRun:
    state = station.state_dir(lab, client)
    faults.kill(lab, client)
    shutil.rmtree(state)
    launched = time.time_ns()
    faults.restart(lab, client)
    line = users.act(lab, client, _PAGE)[0]
    users.wait_for_rest(lab, client)
    waited = (line["start_ns"] - launched) / 1e9 if line["ok"] else math.inf
    fetched = sum(path.stat().st_size for path in state.rglob("*")
                  if path.is_file() and path.suffix != ".bundle")
    return _FirstRun(waited + line.get("first_byte_seconds", 0), waited + line["seconds"],
                     fetched / 1e6, users.peak_megabytes(lab, client))


def _first_runs(trial: Trial, clients: list[Host]) -> tuple[list[_FirstRun], list[users.Line]]:
    direct = lines(users.direct(trial.lab, clients, _PAGE))
    return in_parallel(lambda client: _first_run(trial.lab, client), clients, threads=6), direct


def cold(trial: Trial) -> list[Figure]:
    ours, direct = _first_runs(trial, trial.clients)
    return [Figure("first byte from a cold start, median",
                   statistics.median(run.first_byte for run in ours), "s",
                   statistics.median(line["first_byte_seconds"] for line in direct), at_most=1.5)]


def search(trial: Trial) -> list[Figure]:
    """Most decoys do not work. Every client counts, whatever its routes."""
    ours, direct = _first_runs(trial, trial.lab.plan.clients)
    return [
        Figure("new clients that got a page",
               100 * statistics.mean(math.isfinite(run.page) for run in ours), "%", at_least=95),
        Figure("first page's first byte, median", quantile([run.first_byte for run in ours], 0.5),
               "s", quantile([line["first_byte_seconds"] for line in direct], 0.5)),
        Figure("first page, median", quantile([run.page for run in ours], 0.5), "s",
               quantile([users.seconds(line) for line in direct], 0.5), at_most=5),
        Figure("first page, p90", quantile([run.page for run in ours], 0.9), "s",
               quantile([users.seconds(line) for line in direct], 0.9)),
        Figure("profiles and listings fetched, most", max(run.stored_megabytes for run in ours),
               "MB", at_most=1),
        Figure("client's peak memory", max(run.peak_megabytes for run in ours), "MB", at_most=30)]
