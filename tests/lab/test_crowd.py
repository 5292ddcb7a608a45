"""The load generators of `./run bench relay`, at a small size."""

import json
from types import SimpleNamespace

import pytest

from bench import relay_pages
from bench.relay_capacity import Search
from lab import profiles
from lab.plan import Options
from lab.runtime import BIN, lab_name, run


def test_a_crowd_loads_its_pages_through_the_station():
    with relay_pages.running(Options(seed=1, taps=2, relays=1)) as rig:
        step = rig.step(1)
    assert step.failed == 0
    assert step.useful_gbit_s > 0 and step.wire > 1


def test_a_damaged_tape_is_recorded_anew_and_replays_the_same(tmp_path):
    tape = tmp_path / "tape"
    command = [BIN / "bench-tape", tape, *profiles.learned(lab_name(), Options()).values(),
               "--rate", 10, "--filling", 1, "--timed", 1]
    first, whole = json.loads(run(command)), tape.read_bytes()
    tape.write_bytes(whole[:8] + bytes(16) + whole[24:])
    second = json.loads(run(command))
    assert tape.read_bytes()[:24] == whole[:24]
    assert first["cover_megabytes_per_page"] == second["cover_megabytes_per_page"] > 0


def _searched(capacity, wait_at):
    def step(rate):
        return SimpleNamespace(offered=rate, median_ratio=wait_at(rate) if rate <= capacity else 9,
                               p99_ratio=1, wire=1.5, failed=0,
                               shard_cores=min(1, 0.2 + 0.7 * rate / capacity))

    search = Search([step(15)])
    while rate := search.next_rate():
        search.steps.append(step(rate))
    return search


@pytest.mark.parametrize("capacity", [18, 30, 45, 70])
def test_the_search_comes_near_the_capacity(capacity):
    search = _searched(capacity, lambda rate: 1.8)
    assert 0.85 * capacity < search.within_limits.offered == search.full.offered <= capacity


def test_a_wait_over_the_limit_never_counts_as_within_it():
    search = _searched(40, lambda rate: 2.05)
    assert search.within_limits is None and search.full.offered > 35
