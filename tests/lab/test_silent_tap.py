"""While a tap is silent its route group stays plain, and service returns with it or without it."""

import json

from lab import faults, fleet, links, session, station
from lab.plan import Options
from lab.promises import trial
from lab.promises.schedule import Fault
from lab.runtime import BIN, Lab, wait_until

OPTIONS = Options(taps=2, relays=2, clients=4, routes="split", decoys=("news", "files", "app"))


def ctl(lab: Lab, *words: str) -> str:
    return lab.output("operator", [BIN / "refractctl", "--fleet", fleet.fleet_file(lab), *words])


def loads_a_page(lab: Lab) -> bool:
    curl = ["curl", "-fsS", "--max-time", 5, "-x", station.PROXY, "https://blocked.example/"]
    return lab.run("client0", curl, capture_output=True).returncode == 0


def test_nothing_is_taken_over_while_a_tap_is_cut_off_and_streams_outlive_that() -> None:
    with session.running("silent", OPTIONS) as lab:
        verdict = trial.run(lab, [Fault(0, "cut", "tap1", 35), Fault(5, "reroute")], seconds=5,
                            settle=1)
        refused = sum(station.outcomes(lab, each)["refused tap_silent"] for each in lab.plan.relays)
    assert verdict.violations == {}
    assert refused > 0 and verdict.counts["fallbacks"] > 0 and verdict.counts["handoffs"] > 20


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
