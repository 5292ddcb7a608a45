"""With no station to answer it, the client is a plain visitor, and tells its application so."""

import copy
import json
import shutil
from functools import partial
from typing import Callable

import pytest

from lab import censor, faults, fleet, links, session, station
from lab.plan import Options
from lab.promises import record
from lab.promises.judge_flows import judge_flows
from lab.promises.verdict import Verdict
from lab.runtime import Lab, wait_until

CURL_PROXY_ERROR = 97
OPTIONS = Options(taps=2, relays=1, clients=1, decoys=("files",))


def stop_the_relay(lab: Lab) -> None:
    faults.inject(lab, "pause", "relay0")


def take_route(routes: str, lab: Lab) -> None:
    with links.changing(lab) as conditions:
        conditions.routes = routes


def give_out_another_stations_key(lab: Lab) -> None:
    # In another folder, since the running nodes read and write theirs.
    other = copy.copy(lab)
    other.dir = lab.dir / "other"
    other.dir.mkdir()
    fleet.create(other, {"files": fleet.fleet_file(lab).with_name("files.profile")})
    shutil.copy(fleet.bundle_file(other), fleet.bundle_file(lab))


@pytest.mark.parametrize("trouble", [
    stop_the_relay,
    give_out_another_stations_key,
    *(pytest.param(partial(take_route, how), id=how) for how in ("untapped", "one-way", "series")),
])
def test_the_decoy_is_visited_and_the_application_refused(trouble: Callable[[Lab], None]) -> None:
    with session.running("fallback", OPTIONS) as lab:
        client = lab.plan.clients[0]
        faults.kill(lab, client)
        # The lab's first proxy may have ended a flow already, before any trouble.
        station.flow_log(lab, client).unlink()
        trouble(lab)
        with record.watching(lab):
            faults.wipe(lab, client)
            curl = ["curl", "-sS", "--max-time", 60, "--proxy", station.PROXY, "blocked.example"]
            assert lab.run(client, curl, capture_output=True).returncode == CURL_PROXY_ERROR
            wait_until(lambda: station.flow_log(lab, client).read_text(), "a flow to end")
        recorded, verdict = record.collect(lab, []), Verdict()
        logged = list(map(json.loads, station.flow_log(lab, client).read_text().splitlines()))
        assert censor.blocked_packets(lab) == 0
    judge_flows(recorded, verdict)
    assert verdict.violations == {} and verdict.tells == {} and verdict.counts["handoffs"] == 0
    assert {(flow["outcome"], flow["answered"]) for flow in logged} == {("fallback", True)}
    closed = [flow for flow in recorded.flows if "server_fin" in flow["events"]]
    assert max(flow["server_acknowledged"] for flow in closed) > 20_000, "no file was fetched"
