import copy
import json

import pytest

from bench import design_load
from bench.stall_runs import simulated
from lab.promises.record import Row
from lab.runtime import BIN, ROOT
from lab.runtime import run as output
from lab.stalls import Stalls

RATE = 3
FAULTS = (2, 1, 3, 1, 1, 0)
CALM = (8, 40, 0, 0, 0, 0)


def run(phases: tuple[int, ...]) -> list[Row]:
    args = design_load.arguments().parse_args(
        [*f"--seed 1 --groups 1 --taps 3 --relays 3 --rate {RATE} --threads 1".split(),
         "--phases", *map(str, phases)])
    decoys = sorted(ROOT.glob("tests/operator/released/0.3.0/station/profiles/*.profile"))
    return list(design_load.simulate(args, decoys))


def loads_of(seconds: list[Row]) -> list[Row]:
    return [load for second in seconds for load in second["loads"]]


def missed(seconds: list[Row], phases: tuple[int, ...]) -> set[str]:
    found = design_load.figures(seconds, design_load.spans_of(phases))
    return {figure.name for figure in found if not figure.met}


def check_faults(seconds: list[Row]) -> None:
    # So short a run has not filled by its calm second. The calm one must meet that target.
    assert missed(seconds, FAULTS) <= {"calm: pages"}
    assert len(loads_of(seconds)) == 8 * RATE + 9 * RATE
    failed = [load for load in loads_of(seconds) if load["error"]]
    assert not any(load["kind"] == "newcomer" for load in failed)
    cut = design_load.spans_of(FAULTS)["outage"][0]
    lost_tunnels = seconds[cut - 1]["tunnels"] - seconds[cut]["tunnels"]
    assert len({load["page"] % (RATE * FAULTS[0]) for load in failed}) <= lost_tunnels


@pytest.fixture(scope="module")
def faults() -> list[Row]:
    return run(FAULTS)


def test_an_outage_and_a_surge_cost_only_the_pages_on_the_dead_relay(faults: list[Row]) -> None:
    check_faults(faults)
    assert faults[-1]["outcomes"]["succeeded"] > 0


@pytest.mark.parametrize(("kind", "error", "count"), [
    ("newcomer", "timed out", 1), ("page", "timed out", 1), ("page", "tunnel lost", 10)])
def test_a_planted_failure_is_found(faults: list[Row], kind: str, error: str, count: int) -> None:
    seconds = copy.deepcopy(faults)
    cut = design_load.spans_of(FAULTS)["outage"][0]
    loads = [load for load in loads_of(seconds) if load["kind"] == kind
             and (kind == "newcomer" or 0 < cut - load["start"] < load["seconds"])]
    for load in loads[:count]:
        load["error"] = error
    with pytest.raises(AssertionError):
        check_faults(seconds)


def test_a_calm_fleet_carries_the_pages_that_are_offered() -> None:
    seconds = run(CALM)
    assert missed(seconds, CALM) == set()
    for load in loads_of(seconds):
        load["seconds"] += load["start"] / 5
    assert missed(seconds, CALM) == {"calm: pages"}


def test_stalls_leave_flows_plain_and_each_page_says_what_it_waited_for() -> None:
    decoys = sorted(ROOT.glob("tests/operator/released/0.3.0/station/profiles/*.profile"))
    calm, stalled = (simulated.summed_up("", 1, simulated.simulate(1, 1, decoys, stalls))
                     for stalls in (None, Stalls(ms=200)))
    assert calm.plain_percent < 5 < stalled.plain_percent
    for page in (*calm.pages, *stalled.pages):
        assert sum(page.waits.values()) == pytest.approx(page.seconds, abs=0.011)
        assert page.error or 0 < page.marks[0] < page.marks[1] <= page.seconds > page.least > 0


def test_readers_load_page_after_page_and_one_in_eight_chats() -> None:
    decoys = sorted(ROOT.glob("tests/operator/released/0.3.0/station/profiles/*.profile"))
    printed = output([BIN / "bench-design-load", *decoys, "--readers", *(
        "--users 3 --seconds 40 --slowness 2 --wake-us 20 --taps 2 --groups 1 --relays 1"
        " --tap-flows 2000").split()])
    loads = loads_of([json.loads(line) for line in printed.splitlines()])
    assert not any(load["error"] for load in loads)
    assert {load["page"] for load in loads if load["kind"] == "line"} == {0}
    pages = {divmod(load["page"], 1 << 32) for load in loads if load["kind"] == "page"}
    assert pages >= {(1, 0), (1, 1), (2, 0), (2, 1)}
