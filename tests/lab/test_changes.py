"""Settings that a host or another node may not be ready for."""

import json
import select
import socket
import time

import pytest

from lab import fleet, session, station
from lab.plan import Options
from lab.runtime import BIN, wait_until
from operated import Station


@pytest.fixture
def running(tmp_path, request):
    """Its parameter, if any, is what `relay add` is told of NATs."""
    options = Options(taps=1, relays=1, clients=1, decoys=("news", "files"))
    with session.running("changes", options) as lab:
        ours = Station(lab, tmp_path)
        ours.set_up(getattr(request, "param", fleet.NO_NAT))
        ours.take_over()
        yield ours


def test_a_relay_refuses_an_egress_address_that_its_host_lacks(running):
    said = running.ctl("set", "relay0", "egress_addresses", "192.0.2.9", ok=False)
    assert "no interface has the address 192.0.2.9" in said and running.fetch()


def test_decoys_at_one_address_are_counted_apart(running):
    news = running.lab.plan.host("news").addresses

    def won():
        return {row["name"]: row["won"]
                for row in json.loads(running.ctl("status", "--json"))["decoys"]}

    # No client gets as far as an offer with the other site at this address.
    fleet.note_passed(running.master, "files.example", *news)
    running.ctl("set", "files.example", "addresses", json.dumps(news))
    running.ctl("set", "files.example", "max_flows", 999)
    running.start(running.lab.plan.relays[0])
    running.start(running.lab.plan.clients[0])
    assert running.fetch()
    counted = won()
    assert counted["news.example"] > 0 and counted["files.example"] == 0


PUBLIC = "198.19.252.1"


def reaches_its_host_through_a_nat(running):
    lab, relay = running.lab, running.lab.plan.relays[0]
    # The lab's ranges stand in for public ones.
    allowed = [*lab.plan.origin.addresses, "198.19.252.0/24"]
    running.ctl("set", "egress", "allow", json.dumps(allowed))
    lab.output(relay, ["nft", "-f", "-"], f"""table ip public {{ chain out {{
        type nat hook output priority -100; ip daddr {PUBLIC} dnat to {relay.ipv4}; }}; }}""")
    with lab.inside(relay):
        server = socket.create_server(("0.0.0.0", 8000))
    with server:
        lab.run("client0", ["curl", "-s", "-m", 10, "-x", station.PROXY, f"http://{PUBLIC}:8000/"])
        return bool(select.select([server], [], [], 0)[0])


def test_a_relay_behind_a_nat_serves_only_once_its_public_address_is_named(running):
    lab, relay = running.lab, running.lab.plan.relays[0]
    lab.output(relay, ["nft", "-f", "-"], f"""table ip nat {{ chain out {{
        type nat hook postrouting priority 100; ip saddr 10.7.0.2 snat to {relay.ipv4}; }}; }}""")
    lab.output(relay, "ip address add 10.7.0.2 dev eth0".split())
    lab.output(relay, "ip route replace default dev eth0 src 10.7.0.2".split())
    wait_until(lambda: "public_addresses" in running.nodes()["relay0"]["detail"], "the cause")
    check = [BIN / "refract-relay", "--fleet", running.folder / "relay0/fleet.toml", "--name",
             "relay0", "--check"]
    assert "behind a NAT" in lab.run(relay, check, capture_output=True, text=True).stderr
    named = ["env", f"REFRACT_PUBLIC_ADDRESSES={PUBLIC}", *check]
    assert "behind a NAT" not in lab.run(relay, named, capture_output=True, text=True).stderr
    running.ctl("set", "relay0", "public_addresses", PUBLIC)
    assert running.fetch() and not reaches_its_host_through_a_nat(running)


@pytest.mark.parametrize("running", [[f"--public-addresses={PUBLIC}", "--nat64-prefixes=none"]],
                         indirect=True, ids=["stated"])
def test_users_cannot_reach_the_relays_host_through_a_nat(running):
    assert running.fetch() and not reaches_its_host_through_a_nat(running)


def empty(running, tap):
    lab = running.lab
    lab.stop(tap, station.JOB)
    lab.output(tap, [BIN / "refract-tap", "--fleet", running.folder / "tap0/fleet.toml", "--name",
                     "tap0", "--pin-dir", station.state_dir(lab, tap), "--detach"])


def test_a_tap_does_not_take_a_restart_of_every_node_for_a_first_start(running):
    lab, tap = running.lab, running.lab.plan.taps[0]
    empty(running, tap)
    running.start(lab.plan.relays[0], wait=False)
    running.start(tap, wait=False)
    wait_until(lambda: station.metrics(lab, tap).get("refract_tap_relays_up"), "a shard")
    time.sleep(1)  # One that took this for a first start would be ready at its next look.
    assert not station.ready(lab, tap)


def test_an_empty_tap_hears_the_shards_that_a_relay_keeps_until_it_restarts(running):
    lab, tap = running.lab, running.lab.plan.taps[0]
    running.ctl("set", "relay0", "shards", 2)
    running.start(lab.plan.relays[0])
    running.ctl("set", "relay0", "shards", 1)
    empty(running, tap)
    # Alone, and with a relay that has just restarted, it is not ready for minutes.
    running.start(tap, wait=False)
    wait_until(lambda: station.metrics(lab, tap).get("refract_tap_relays_up") == 2, "both shards")
