"""Real routers choose among the taps, notice a lost one, and tell the judges what they chose."""

import time
from collections import Counter

from lab import faults, links, routers, session, station
from lab.plan import Options
from lab.promises import record
from lab.promises.history import History, key_of
from lab.promises.judge_flows import TAMPERING, judge_flows
from lab.promises.schedule import Fault
from lab.promises.verdict import Verdict
from lab.runtime import in_parallel, wait_until

# A busy machine must not pass for a dead link. BGP alone would take four minutes to notice one.
OPTIONS = Options(taps=3, relays=1, clients=2, first_client=2, routed=True, bfd_ms=1000,
                  decoys=("news", "files", "app"))


def loads(lab, client, *words):
    return lab.run(client, ["curl", "-fsS", "-m", 10, *words], capture_output=True).returncode == 0


def await_pages(lab):
    in_parallel(lambda client: wait_until(
        lambda: loads(lab, client, "-x", station.PROXY, "https://blocked.example/"), "a page", 90),
        lab.plan.clients)


def chosen(lab):
    return Counter(tap for taps in links.conditions(lab).chosen.values() for tap in taps)


def test_routes_leave_a_hung_tap_and_come_back_and_the_record_follows_them():
    with session.running("routed", OPTIONS) as lab:
        assert [bool(client.ipv4) for client in lab.plan.clients] == [True, False]
        with record.watching(lab):
            await_pages(lab)
            [(tap, _)] = chosen(lab).most_common(1)
            fault = Fault(0, "wipe", tap, start_ns=time.time_ns())
            faults.inject(lab, "hang", tap)
            wait_until(lambda: tap not in chosen(lab), "BFD to notice", 60)
            for router in lab.plan.routers:
                assert "LOWER_UP" in lab.output(router, ["ip", "link", "show", tap])
            for client in lab.plan.clients:
                for decoy in lab.plan.decoys:
                    assert loads(lab, client, "--head", f"https://{decoy.name}.example/")

            faults.inject(lab, "boot", tap)
            routers.wait_for_links(lab, lab.plan.taps)
            fault.end_ns = time.time_ns()
            wait_until(lambda: tap in chosen(lab), "the record of its return")
            await_pages(lab)

            faults.inject(lab, "slow", tap)
            relay, silent = lab.plan.relays[0], f'refract_relay_tap_silent{{tap="{tap}"}}'
            wait_until(lambda: station.metrics(lab, relay).get(silent) == 1, "lateness")
            faults.inject(lab, "heal", tap)
            wait_until(lambda: station.metrics(lab, relay).get(silent) == 0, "its end")
        recorded = record.collect(lab, [fault])

    verdict, history = Verdict(), History(recorded)
    judge_flows(recorded, verdict)
    assert verdict.counts["leak"] == verdict.counts["unclaimed"] == 0
    assert not [what for what in +verdict.counts if what.startswith("not_hidden")]
    ordinary = [flow for flow in recorded.flows if key_of(flow) not in recorded.proxy_flows
                and (key_of(flow), flow["client_isn"]) not in recorded.handoffs]
    assert sum(not TAMPERING & flow["events"].keys() for flow in ordinary) >= 6
    spoken_for = [flow for flow in recorded.flows if "taken_over" in flow["events"]]
    assert {flow["client_ip"] for flow in spoken_for} == {
        client.addresses[0] for client in recorded.plan.clients}
    for flow in spoken_for:
        won = recorded.handoffs[key_of(flow), flow["client_isn"]].owners[1]
        routes = history.routes(flow, flow["start_ns"], won.time_ns)
        assert (won.sender,) in {taps.down for taps in routes}
