"""Cells, in virtual time: a small station on stalling machines that are far apart."""

import json
from collections import Counter
from pathlib import Path
from statistics import mean
from typing import Iterable

from bench import other_product
from bench.crowds import Load
from bench.stall_runs.record import UNTOLD, Run
from lab.promises.record import Row
from lab.runtime import run
from lab.stalls import Stalls

BACKPLANE_MS = 8
_MACHINES, _DECOY_MS, _TAP_FLOWS = 3, (11, 13, 15, 18, 20), 21_000
FILLING_SECONDS, COUNTED_SECONDS = 8, 16


def simulate(seed: int, rate: float, decoys: Iterable[Path], stalls: Stalls | None) -> list[Row]:
    """With no stalls, the backplane is as short as the standard lab's."""
    trouble = ["--backplane-ms", BACKPLANE_MS, "--tap-stalls", stalls.ms, stalls.share,
               "--relay-stalls", stalls.ms, stalls.share] if stalls else []
    return [json.loads(line) for line in run([
        other_product.program("bench-design-load"), *decoys, "--seed", seed, "--waits",
        "--groups", 1, "--taps", _MACHINES, "--relays", _MACHINES, "--tap-flows", _TAP_FLOWS,
        "--decoy-ms", *_DECOY_MS, "--rate", rate, "--users", round(rate * FILLING_SECONDS),
        "--seconds", FILLING_SECONDS + COUNTED_SECONDS, *trouble]).splitlines()]


def summed_up(name: str, rate: float, seconds: list[Row]) -> Run:
    since, until = FILLING_SECONDS, FILLING_SECONDS + COUNTED_SECONDS
    first, last = seconds[since - 1], seconds[until - 1]
    loads = [Load(**load) for second in seconds for load in second["loads"]]
    flows = Counter[str](last["outcomes"]) - Counter[str](first["outcomes"])
    flows[UNTOLD] = last["opened"] - first["opened"] - flows.total()
    return Run(
        name, rate,
        sum(since <= load.end < until and not load.error for load in loads) / COUNTED_SECONDS,
        [load for load in loads if load.start >= since], +flows,
        seconds[-1]["wire_bytes"] / max(1, sum(load.bytes for load in loads)),
        {"shards": (last["worked"] - first["worked"]) / COUNTED_SECONDS},
        mean(second["rationing"] for second in seconds[since:until]) / _MACHINES)
