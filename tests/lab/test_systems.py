"""Clients whose TCP has Windows' or Android's headers."""

import pytest

from lab import session, station
from lab.capture import Recorder
from lab.plan import Options
from lab.runtime import run

FETCH = "curl -fsS -m 100 {} https://blocked.example/bytes/300000/a | sha256sum"


@pytest.fixture(scope="module")
def lab():
    options = Options(taps=1, relays=1, clients=4, systems=("android", "windows"))
    with session.running("systems", options) as running:
        yield running


@pytest.mark.parametrize("host, marks", [
    ("client0", ["ttl 64", "mss 1360,sackOK,TS", "wscale 9"]),
    ("client1", ["ttl 128", "[mss 1460,nop,wscale 8,nop,nop,sackOK]"]),
    ("client3", ["hlim 128", "[mss 1440,nop,wscale 8,nop,nop,sackOK]"]),
])
def test_a_page_arrives_whole_behind_another_systems_syns(lab, tmp_path, host, marks):
    syns = Recorder(lab, host, tmp_path / "syns.pcap", only="tcp[13] == 2 or ip6[53] == 2")
    wanted = lab.output("abroad", ["bash", "-o", "pipefail", "-c", FETCH.format("")])
    assert lab.output(host, ["sh", "-c", FETCH.format(f"-x {station.PROXY}")]) == wanted
    syns.stop()
    syn = run(["tcpdump", "-nvr", syns.path, "-c", 1])
    assert all(mark in syn for mark in marks), syn
