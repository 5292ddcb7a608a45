"""What `status` and `relay swap` make of nodes that run, but not as they should."""

import json
from collections.abc import Iterator

import pytest

from lab import faults, fleet, links, session
from lab.plan import Options
from lab.runtime import BIN, Lab, wait_until


@pytest.fixture(scope="module")
def lab() -> Iterator[Lab]:
    options = Options(taps=2, relays=2, clients=1, decoys=("news", "files"))
    with session.running("advice", options) as running:
        yield running


def ctl(lab: Lab, *words: object) -> str:
    done = lab.run("operator", [BIN / "refractctl", "--fleet", fleet.fleet_file(lab), *words],
                   capture_output=True, text=True)
    return str(done.stdout + done.stderr)


def status_of(lab: Lab, name: str) -> dict[str, str]:
    nodes = json.JSONDecoder().raw_decode(ctl(lab, "status", "--json"))[0]["nodes"]
    return dict(next(node for node in nodes if node["name"] == name))


def test_a_spare_that_misses_a_tap_takes_nothing_over_and_the_tap_is_not_blamed(lab: Lab) -> None:
    ctl(lab, "set", "relay1", "draining", "true")
    with links.changing(lab) as conditions:
        conditions.parted = ["tap1", "relay1"]
    try:
        wait_until(lambda: "relay1 does not hear it in time, but relay0 does"
                   in status_of(lab, "tap1")["detail"], "the remark")
        assert "it hears 1 tap(s)" in ctl(lab, "relay", "swap", "relay0", "relay1")
        assert status_of(lab, "relay0")["state"] == "ready"
    finally:
        with links.changing(lab) as conditions:
            conditions.parted = []


def test_a_new_size_of_table_still_waits_after_a_restart_that_kept_the_table(lab: Lab) -> None:
    flows = lab.plan.options.tap_flows
    ctl(lab, "set", "tap0", "max_flows", 4 * flows)
    faults.inject(lab, "restart", "tap0")
    assert "a change waits" in status_of(lab, "tap0")["detail"]
    ctl(lab, "set", "limits", "streams_per_tunnel", 400)
    assert "a change waits" in status_of(lab, "tap0")["detail"]
    ctl(lab, "set", "tap0", "max_flows", flows)
    faults.inject(lab, "restart", "tap0")
    assert "a change waits" not in status_of(lab, "tap0")["detail"]


def test_a_spare_whose_uplink_is_dead_takes_nothing_over(lab: Lab) -> None:
    ctl(lab, "set", "relay1", "draining", "true")
    chain = 'type filter hook output priority 0; oifname != { "lo", "backplane" } drop;'
    lab.output("relay1", ["nft", "-f", "-"], f"table inet dead {{ chain out {{ {chain} }}; }}")
    try:
        assert "it reaches no decoy" in ctl(lab, "relay", "swap", "relay0", "relay1")
    finally:
        lab.output("relay1", "nft delete table inet dead".split())
        ctl(lab, "resume", "relay0")
