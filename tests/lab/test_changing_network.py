"""What the carrier and the decoys may do around a station: firewalls, cut cables, other routes."""

import re
import subprocess

import pytest

from lab import faults, pcap, session, station
from lab.capture import Recorder
from lab.plan import Options
from lab.promises import trial
from lab.runtime import Lab, wait_until

OPTIONS = Options(taps=2, relays=2, clients=4, routes="split", decoys=("news", "files", "app"))

FIREWALL = """table inet host { chain input {
    type filter hook input priority 0
    tcp dport != 443 accept
    ct state established,new accept
    meta l4proto tcp counter reject with icmpx admin-prohibited
}; }"""


def download(lab: Lab, client: str, size: int, *flags: str) -> subprocess.Popen[bytes]:
    curl = ["curl", "-fsS", "-m", 120, "-o", "/dev/null", "-x", station.PROXY, *flags,
            f"https://blocked.example/bytes/{size}/a"]
    return subprocess.Popen(lab.command(client, curl))


def tagged_packets(lab: Lab, tap: str, action: str) -> float:
    counts = station.metrics(lab, lab.plan.host(tap))
    return counts[f'refract_tap_tagged_packets_total{{action="{action}"}}']


def given_up(lab: Lab) -> float:
    return sum(station.metrics(lab, relay)['refract_relay_endings_total{ending="deposed"}']
               for relay in lab.plan.relays)


def test_no_firewall_is_heard_to_reject_a_taps_reset() -> None:
    def rejected() -> int:
        rules = "".join(lab.output(decoy, ["nft", "list", "ruleset"]) for decoy in lab.plan.decoys)
        return sum(map(int, re.findall(r"packets (\d+)", rules)))

    def load_until_many_are_rejected() -> bool:
        assert download(lab, "client0", 1_000_000).wait() == 0
        return rejected() >= 10

    with session.running("firewall", OPTIONS) as lab:
        for decoy in lab.plan.decoys:
            lab.output(decoy, ["nft", "-f", "-"], FIREWALL)
        # The quoted packet has its first TTL, so it is not a client's: the censor is a router.
        recorder = Recorder(lab, "censor", lab.dir / "errors.pcap", only="icmp[16] = 64")
        wait_until(load_until_many_are_rejected, "the firewalls to reject resets", 120)
        assert recorder.stop() == 0
        with recorder.path.open("rb") as stream:
            assert list(pcap.frames(stream)) == []


def test_a_gate_without_a_link_has_its_flows_reset_and_their_streams_go_on() -> None:
    def start_loads() -> list[subprocess.Popen[bytes]]:
        """At every client, since only some have tap0 as the gate of their downloads."""
        return [download(lab, client.name, 10_000_000, "--limit-rate", "1M")
                for client in lab.plan.clients]

    def finish(loads: list[subprocess.Popen[bytes]]) -> None:
        assert [load.wait() for load in loads] == [0] * len(loads)

    with session.running("unplugged", OPTIONS) as lab:
        recorder = Recorder(lab, "censor", lab.dir / "resets.pcap",
                            only="src port 443 and tcp[13] = 4")
        loads = start_loads()
        wait_until(lambda: tagged_packets(lab, "tap0", "emitted") > 1000, "flows at tap0", 60)
        faults.inject(lab, "unplug", "tap0")
        wait_until(lambda: given_up(lab) > 0, "the owners to give flows up", 30)
        finish(loads)
        recorder.stop()
        with recorder.path.open("rb") as stream:
            assert list(pcap.segments(stream))
        faults.inject(lab, "plug", "tap0")
        before = tagged_packets(lab, "tap0", "emitted")
        finish(start_loads())
        assert tagged_packets(lab, "tap0", "emitted") > before + 1000


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="bug 10: nothing of the station's is on a route that has left the taps")
def test_no_decoy_is_heard_when_routes_leave_the_taps() -> None:
    with session.running("bypass", OPTIONS) as lab:
        verdict = trial.run(lab, [], seconds=2, bypass=True, settle=1)
    assert verdict.counts["not_hidden_leak"] == 0
