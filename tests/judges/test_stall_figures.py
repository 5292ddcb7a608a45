"""The judge and the tables of `./run bench stalls`, on made-up runs."""

import math
from collections import Counter
from dataclasses import replace

import pytest

from bench.crowds import Load
from bench.stall_runs import figures, simulated, tables
from bench.stall_runs.record import UNTOLD, WON, Run
from lab import stalls


def page(number, seconds, error=""):
    return Load("page", number, 10, seconds, 10**6, error, [seconds / 4, seconds / 2],
                waits={"turn": seconds / 4, "flight": 3 * seconds / 4}, least=1)


def run(seconds=3.0, plain=0, **changes):
    made = Run("run", 30, 30, [page(number, seconds) for number in range(200)],
               Counter({WON: 1000 - plain, "watch_late": plain}), 1.8, {"shards": 0.6}, 0)
    return replace(made, **changes)


def failing(made, count):
    return replace(made, pages=[page(0, 0.1, "reset")] * count + made.pages[count:])


def missed(found):
    return {figure.name.removeprefix("run: ") for figure in found if not figure.met}


@pytest.mark.parametrize("stalled, misses", [
    (run(6.0, carried=27), set()), (run(6.1), {"median page"}),
    (run(carried=26.9), {"pages carried"}), (failing(run(), 101), {"median page"})])
def test_cells_must_carry_27_in_twice_the_calm_time(stalled, misses):
    assert missed(figures.of_cells(stalled, run())) == misses


def test_real_daemons_may_take_1_4_times_as_long():
    assert missed(figures.of_daemons(run(4.19), run())) == set()
    assert missed(figures.of_daemons(run(4.21), run())) == {"median page"}


def test_a_calm_run_that_failed_is_no_baseline():
    assert missed(figures.of_daemons(run(), failing(run(), 150))) == {"median page"}


def test_a_near_decoy_may_leave_one_flow_in_100_plain():
    assert missed(figures.of_near_decoy(run(plain=10))) == set()
    assert missed(figures.of_near_decoy(run(plain=11))) == {"plain flows"}
    assert missed(figures.of_near_decoy(run(flows=Counter()))) == {"plain flows"}


@pytest.mark.parametrize("change, said", [
    ({"lost": {"from tap0's west": 1}}, "lost 1 frames from tap0's west"),
    ({"stalled": {"tap0": (0.3, 0.3), "tap1": (0.3, 0.2)}}, "tap1 stood still for 20%"),
    ({"stalled": {"relay0": (0.3, 0.4)}}, "relay0 stood still for 40%"),
    ({"links_late_ms": 16.4}, "16.4 ms late"), ({"links_late_ms": math.nan}, "late")])
def test_a_flaw_of_the_rig_makes_a_run_invalid(change, said):
    sound = run(stalled={"tap0": (0.3, 0.31)}, links_late_ms=2)
    assert missed(figures.of_validity([sound])) == set()
    flawed = replace(sound, **change)
    assert [said in flaw for flaw in figures.flaws(flawed)] == [True]
    assert "invalid runs" in missed(figures.of_validity([sound, flawed]))


def test_one_wrong_byte_fails_the_benchmark():
    assert missed(figures.of_validity([run(pages=[page(0, 1, "wrong bytes")])])) == {"wrong bytes"}


def test_only_the_stalls_within_the_counted_time_count():
    assert stalls.share_of([(0, 1), (9, 11), (14, 15), (19, 25)], 10, 20) == pytest.approx(0.3)


def test_the_tables_set_the_slowest_pages_apart_and_count_a_failed_one_among_them():
    pages = [page(number, 2) for number in range(198)] + [page(198, 40), page(199, 1, "reset")]
    found = {head[0]: {name: cell for name, cell in rows}
             for head, rows in tables.lines([run(plain=50, pages=pages)])}
    assert found["Seconds: median; 90%; 99%"]["Document"] == "0.50; 0.50; 0.50"
    assert found["A typical page"]["Waiting for a turn, under rationing"] == "0.50"
    assert found["The slowest 1%"]["Seconds"] == "20.50"
    assert found["The slowest 1%"]["Failed"] == "1 of 2"
    assert found["The station"]["Computing in shards: cores; ms a page"] == "0.60; 20"
    assert found["Causes of plain flows"]["`watch_late`"] == "5.0"


def test_a_simulated_run_counts_neither_its_filling_nor_its_end():
    def load(start, seconds, error=""):
        return {"kind": "page", "page": 0, "start": start, "seconds": seconds, "bytes": 100,
                "error": error}

    seconds = [{"outcomes": {WON: 10 * second, "no_gate": second}, "opened": 12 * second,
                "worked": second / 2, "wire_bytes": 800, "rationing": 3 * (second > 16),
                "loads": []} for second in range(1, 31)]
    seconds[-1]["loads"] = [load(1, 2), load(7, 2), load(9, 1, "reset"), load(23, 5)]
    made = simulated.summed_up("run", 30, seconds)
    assert [each.start for each in made.pages] == [9, 23]
    assert made.carried == 1 / 16
    assert made.flows == {WON: 160, "no_gate": 16, UNTOLD: 16}
    assert (made.wire, made.computing, made.rationing) == (2, {"shards": 0.5}, 0.5)
