"""A warden and the hook that ships, on real routers, with a user of each address family."""

import json
import signal
import socket
from dataclasses import replace

import pytest

from lab import faults, fleet, hook, routers, session, station
from lab.plan import EAST
from lab.promises import record
from lab.promises.judge_flows import judge_flows
from lab.promises.verdict import Verdict
from lab.runtime import BIN, in_parallel, wait_until
from test_routed import OPTIONS as ROUTED, await_pages, chosen

OPTIONS = replace(ROUTED, warden="drains")


@pytest.fixture(scope="module")
def lab():
    with session.running("warden", OPTIONS) as running:
        yield running


def ctl(lab, *words):
    return lab.run(lab.plan.operator, [BIN / "refractctl", "--fleet", fleet.fleet_file(lab),
                                       *words], capture_output=True, text=True)


def await_link(lab, tap, state):
    series = f'refract_warden_link{{tap="{tap}",state="{state}"}}'
    wait_until(lambda: station.metrics(lab, lab.plan.wardens[0]).get(series), f"{tap} {state}", 120)


def await_all_open(lab):
    for tap in lab.plan.taps:
        await_link(lab, tap.name, "open")
    routers.wait_for_links(lab, lab.plan.taps)


def is_used(lab, tap):
    return any(tap in used for used in routers.links_in_use(lab))


def test_users_are_served_beside_a_lost_tap_whose_link_outlasts_every_restart(lab):
    with record.watching(lab):
        await_pages(lab)
        faults.inject(lab, "cut", "tap0")
        await_link(lab, "tap0", "closed")
        await_pages(lab)
        wait_until(lambda: "warden0 answers in its place; its link is held closed"
                   in ctl(lab, "status").stdout, "the status")
        refused = ctl(lab, "warden", "remove", "warden0")
        assert refused.returncode == 1 and "tap0 may have missed flows" in refused.stderr
        refused = ctl(lab, "set", "warden0", "taps", '["tap1", "tap2"]')
        assert refused.returncode == 1 and "tap0 may have missed flows" in refused.stderr

        faults.inject(lab, "kill", "warden0")
        for job in (hook.JOB, routers.JOB):
            lab.stop(EAST, job, signal.SIGKILL)
        routers.launch(lab, EAST)
        routers.wait_for_links(lab, lab.plan.taps[1:])
        assert not is_used(lab, "tap0")
        hook.start(lab)
        station.launch(lab, lab.plan.wardens[0])
        await_link(lab, "tap0", "closed")
        await_pages(lab)

        faults.inject(lab, "heal", "tap0")
        await_all_open(lab)
        await_pages(lab)
    verdict = Verdict()
    judge_flows(record.collect(lab, []), verdict)
    assert verdict.counts["handoffs"] > 0
    assert [verdict.counts[what] for what in ("leak", "not_hidden_leak", "unwatched")] == [0, 0, 0]


def test_a_drain_moves_a_taps_routes_and_is_refused_where_it_cannot(lab):
    await_all_open(lab)
    drained = ctl(lab, "drain", "tap1", "--wait", 150)
    assert "warden0 keeps the link of tap1 closed" in drained.stdout
    wait_until(lambda: not is_used(lab, "tap1"), "the routes to leave")
    assert ctl(lab, "resume", "tap1").returncode == 0
    await_all_open(lab)

    faults.inject(lab, "kill", "warden0")
    wait_until(lambda: len(chosen(lab)) > 1, "the record of the routes")
    for client in lab.plan.clients:
        lab.spawn(client, "pages", ["timeout", 300, "sh", "-c", "while sleep 0.1; do curl -sm 2 -x"
                                    f" {station.PROXY} https://blocked.example/ >/dev/null; done"])

    def tags(tap):
        return sum(count for series, count in station.metrics(lab, tap).items()
                   if series.startswith("refract_tap_tags_total"))

    first = {tap: tags(tap) for tap in lab.plan.taps}
    wait_until(lambda: any(tags(tap) > first[tap] + 10 for tap in first), "users at a tap", 120)
    busy = max(first, key=lambda tap: tags(tap) - first[tap])
    refused = ctl(lab, "drain", busy.name, "--wait", 0)
    assert refused.returncode == 1
    assert f"users still cross {busy.name}, and warden0 is down" in refused.stderr
    nodes = json.loads(ctl(lab, "status", "--json").stdout)["nodes"]
    assert "draining" not in {node["state"] for node in nodes}
    for client in lab.plan.clients:
        lab.stop(client, "pages")
    faults.inject(lab, "restart", "warden0")


def test_the_hook_keeps_one_link_and_takes_another_back_when_that_fails(lab):
    await_all_open(lab)
    faults.inject(lab, "kill", "warden0")
    with socket.socket(socket.AF_UNIX) as line:
        line.settimeout(120)
        line.connect(str(hook.socket_file(lab)))
        answers = line.makefile()

        def order(words):
            line.sendall(f"{words}\n".encode())
            return answers.readline().strip()

        assert order("status tap9").startswith("unknown down")
        assert order("hold tap0").startswith("open up the link works")
        assert order("drain tap0") == "closed up"
        assert order("drain tap1") == "open up another link is drained"
        faults.inject(lab, "power-off", "tap1")
        wait_until(lambda: order("hold tap1") == "closed down", "a dead link to be held")
        # As when the other router restarts, all links fail, and the closed one is the first back.
        routers.set_sessions(lab, lab.plan.taps[0], False)
        faults.inject(lab, "power-off", "tap2")
        wait_until(lambda: order("status tap2") == "open down", "the last link to fail")
        routers.set_sessions(lab, lab.plan.taps[0], True)
        assert [order("status tap0") for _ in range(2)] == ["closed up"] * 2
        assert answers.readline() == ""
    wait_until(lambda: is_used(lab, "tap0"), "routes over the link that was drained")
    assert [link.tap for link in hook.taken_back(lab)][-1] == "tap0"

    station.launch(lab, lab.plan.wardens[0])
    await_link(lab, "tap0", "open")
    in_parallel(lambda tap: faults.inject(lab, "boot", tap), ("tap1", "tap2"))
    await_all_open(lab)
    await_pages(lab)


def test_a_tap_finds_a_witness_though_the_warden_is_dead_and_the_relays_have_restarted():
    """In a lab of its own, since a relay that has restarted is of no help to a tap for 270 s."""
    with session.running("dead-warden", OPTIONS) as lab:
        await_pages(lab)
        faults.inject(lab, "kill", "warden0")
        for relay in lab.plan.relays:
            faults.restart(lab, relay)
        faults.power_off(lab, lab.plan.taps[0])
        faults.power_on(lab, lab.plan.taps[0])
        wait_until(lambda: station.ready(lab, lab.plan.taps[0]), "the tap to catch up", 120)
