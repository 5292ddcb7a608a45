"""While a tap is silent its route group stays plain, and service returns with it or without it."""

import json
from dataclasses import replace

import pytest

import held_watches
from lab import faults, fleet, links, session, station
from lab.plan import Options
from lab.promises import record, trial
from lab.promises.schedule import Fault
from lab.promises.verdict import Verdict
from lab.runtime import BIN, Lab, wait_until

OPTIONS = Options(taps=2, relays=2, clients=4, routes="split", decoys=("news", "files", "app"))


def ctl(lab: Lab, *words: str) -> str:
    return lab.output("operator", [BIN / "refractctl", "--fleet", fleet.fleet_file(lab), *words])


def loads_a_page(lab: Lab) -> bool:
    curl = ["curl", "-fsS", "--max-time", 5, "-x", station.PROXY, "https://blocked.example/"]
    return lab.run("client0", curl, capture_output=True).returncode == 0


@pytest.fixture(scope="module")
def outage(tmp_path_factory: pytest.TempPathFactory) -> Verdict:
    """Of one run, with the broken fallbacks of each open bug as a kind of their own."""
    schedule = [Fault(0, "cut", "tap1", 35), Fault(5, "reroute")]
    folder = tmp_path_factory.mktemp("notices")
    with session.running("silent", OPTIONS) as lab:
        with held_watches.recording(lab, folder):
            verdict = trial.run(lab, schedule, seconds=5)
        verdict.counts["refused"] = int(sum(station.outcomes(lab, each)["refused tap_silent"]
                                            for each in lab.plan.relays))
        recorded = record.collect(lab, schedule)
    for flow in list(verdict.cases["broken_fallback"]):
        if bug := held_watches.bug_of(flow, recorded, held_watches.seen_of(flow, recorded, folder)):
            verdict.move(flow, "broken_fallback", f"bug {bug}")
    return verdict


def test_nothing_is_taken_over_while_a_tap_is_cut_off_and_streams_outlive_that(
        outage: Verdict) -> None:
    assert outage.violations == {}
    assert outage.counts["refused"] > 0
    assert outage.counts["fallbacks"] > 0 and outage.counts["handoffs"] > 20


def test_status_names_a_dead_tap_and_the_command_that_ends_the_wait() -> None:
    def advice() -> dict[str, bool]:
        nodes = json.loads(ctl(lab, "status", "--json"))["nodes"]
        return {node["name"]: f"`refractctl tap remove {node['name']}`" in node["detail"]
                for node in nodes if node["role"] == "tap"}

    with session.running("dead", OPTIONS) as lab:
        with links.changing(lab) as conditions:
            conditions.avoided = ["tap1"]
        wait_until(lambda: loads_a_page(lab), "a page", 30)
        faults.inject(lab, "cut", "tap1")
        faults.inject(lab, "kill", "tap1")
        wait_until(lambda: advice() == {"tap0": False, "tap1": True}, "the advice", 30)
        faults.inject(lab, "wipe", "client0")
        assert not loads_a_page(lab)
        ctl(lab, "tap", "remove", "tap1")
        wait_until(lambda: loads_a_page(lab), "a page", 30)


def test_a_removal_that_cannot_be_saved_changes_no_node() -> None:
    """The lab's nodes store what they are sent in the operator's own fleet file."""
    with session.running("full", replace(OPTIONS, taps=3, relays=1, clients=1)) as lab:
        with links.changing(lab) as conditions:
            conditions.avoided = conditions.cut = ["tap2"]
        file = fleet.fleet_file(lab)
        before = file.read_text()
        failed = lab.run("operator", ["env", "--ignore-signal=XFSZ", "prlimit", "--fsize=0",
                                      BIN / "refractctl", "--fleet", file, "tap", "remove", "tap2"],
                         capture_output=True, text=True)
        assert failed.returncode == 1 and "cannot write" in failed.stderr
        assert file.read_text() == before
        faults.inject(lab, "heal", "tap2")
        wait_until(lambda: loads_a_page(lab), "a page", 30)
