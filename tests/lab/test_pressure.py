"""A relay with too many users, and a censor that breaks flows in the middle."""

import json

import pytest

from lab import censor, session, station, traffic
from lab.plan import Options
from lab.promises import record, trial
from lab.promises.judge_streams import judge_streams
from lab.promises.verdict import Verdict
from lab.runtime import in_parallel, wait_until


def test_at_ten_times_its_capacity_a_relay_keeps_its_users_and_the_rest_fall_back() -> None:
    options = Options(taps=1, relays=1, clients=10, decoys=("news", "app"),
                      relay_settings=("max_tunnels = 1",))
    with session.running("overload", options) as lab:
        verdict = trial.run(lab, [], streams=0, seconds=2, settle=1)
    refused = {app["client"] for app, in verdict.cases["streams_refused"]}
    assert verdict.violations == {}
    assert verdict.tells == {}
    assert len(refused) == 9 and verdict.counts["stream_bytes"] > 0
    assert verdict.counts["fallbacks"] >= 9


@pytest.mark.parametrize("action", ["drop", "reject with tcp reset"])
def test_streams_go_on_over_flows_that_the_censor_breaks(action: str) -> None:
    with session.running("broken", Options(clients=2, decoys=("news", "files", "app"))) as lab:
        censor.interfere(lab, action, after_bytes=20_000)
        with record.watching(lab), record.streaming(lab, lab.plan.seed, each=2):
            download = [traffic.LAB_WEB, "download", "--proxy", station.PROXY, "--bytes", 100_000]
            in_parallel(lambda client: lab.output(client, download), lab.plan.clients)
        recorded, verdict = record.collect(lab, []), Verdict()
    judge_streams(recorded, verdict)
    assert verdict.violations == {} and verdict.counts["streams_refused"] == 0
    assert verdict.counts["stream_bytes"] > 0
    assert max(flow["server_acknowledged"] for flow in recorded.flows) < 20_000


def test_what_a_reset_kept_from_being_sent_is_not_counted_as_spent() -> None:
    with session.running("spent", Options(taps=1, relays=1, clients=1, decoys=("photos",))) as lab:
        client, = lab.plan.clients

        def spent():
            lab.stop(client, station.JOB)
            return int((station.state_dir(lab, client) / "spent").read_text().split()[1])

        def carried():
            link, = json.loads(lab.output(client, "ip -j -s link show eth0".split()))
            return link["stats64"]["rx"]["bytes"] + link["stats64"]["tx"]["bytes"]

        censor.interfere(lab, "reject with tcp reset", after_bytes=20_000)
        spent_before, carried_before = spent(), carried()
        station.launch(lab, client)
        station.wait_ready(lab, client)
        lab.spawn(client, "upload",
                  [traffic.LAB_WEB, "upload", "--proxy", station.PROXY, "--bytes", 50_000])
        wait_until(lambda: carried() > carried_before + 300_000, "a dozen visits", 45)
        assert spent() - spent_before == pytest.approx(carried() - carried_before, rel=0.5)
