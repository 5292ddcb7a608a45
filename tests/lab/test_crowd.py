"""The load generators of `./run bench relay`, at a small size."""

import json

from bench import relay_pages
from lab import profiles
from lab.plan import Options
from lab.runtime import BIN, lab_name, run


def test_a_crowd_loads_its_pages_through_the_station():
    with relay_pages.running(seed=1, taps=2) as rig:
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
