"""`refractctl drain` of a tap that a user's flows cross."""

import json

from lab import links, routes, session, station
from lab.plan import Options
from lab.promises import record
from lab.promises.judge_flows import judge_flows
from lab.promises.verdict import Verdict
from lab.runtime import wait_until
from test_roll import ctl


def test_a_tap_on_the_way_back_is_refused_and_the_last_one_keeps_its_routes_until_idle():
    options = Options(taps=2, relays=1, clients=1, decoys=("news",), routes="split")
    with session.running("drain", options) as lab:
        client, relay = lab.plan.clients[0], lab.plan.relays[0]
        route = routes.route(lab.plan, links.conditions(lab), client, lab.plan.decoys[0])
        (out,), (back,) = route.up, route.down

        def route_off(*taps):
            with links.changing(lab) as conditions:
                conditions.avoided = list(taps)

        def await_handoffs():
            before = station.outcomes(lab, relay)["won"]
            wait_until(lambda: station.outcomes(lab, relay)["won"] > before + 5, "handoffs", 120)

        with record.watching(lab):
            fetch = f"curl -sm 5 -o /dev/null -x {station.PROXY} https://blocked.example/"
            lab.spawn(client, "pages", ["timeout", 600, "sh", "-c", f"while :; do {fetch}; done"])
            await_handoffs()
            assert f"users still cross {back}" in ctl(lab, "drain", back).stderr
            nodes = json.loads(ctl(lab, "status", "--json").stdout)["nodes"]
            assert "draining" not in {node["state"] for node in nodes}

            route_off(back)
            await_handoffs()
            assert f"{back} is idle, and can be stopped." in ctl(lab, "drain", back).stdout
            await_handoffs()
            assert "once you have routed traffic off" in ctl(lab, "drain", out).stdout
            route_off(back, out)
            lab.stop(client, "pages")
        verdict = Verdict()
        judge_flows(record.collect(lab, []), verdict)
    assert verdict.counts["handoffs"] > 0
    assert [verdict.counts[what] for what in ("leak", "not_hidden_leak")] == [0, 0]
