"""A decoy remembers a path's MTU, which its next connection to that client shows."""

import socket
from collections import Counter

import pytest

from lab import labels, pcap, session, station, traffic
from lab.network import UPLINK
from lab.plan import Options
from lab.probes import forge
from lab.runtime import Lab, wait_until

MTU = 1300
ETH_P_ALL = 3


def lowers_mtu(lab: Lab) -> tuple[pcap.FlowKey, bool]:
    """Says "too big" to the next flow that is well past its handshake."""
    lab.output("news", ["ip", "route", "flush", "cache"])
    with lab.inside("censor"):
        wire = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
    with wire:
        wire.bind((UPLINK, ETH_P_ALL))
        wire.settimeout(30)
        syns, seen = {}, Counter[pcap.FlowKey]()
        while True:
            if segment := pcap.parse_segment(0, frame := wire.recv(2000)):
                if segment.from_client and segment.flags & pcap.SYN:
                    syns[segment.flow] = frame
                elif not segment.from_client and segment.flow in syns:
                    seen[segment.flow] += segment.length
                    if seen[segment.flow] > 40_000 and segment.length > MTU:
                        break
        wire.send(forge.too_big(syns[segment.flow], frame, MTU))
    # Links keep order, so the decoy answers this only after the error has come, if it ever does.
    with lab.inside("client0"):
        socket.create_connection((segment.flow.decoy_ip, 443), 30).close()
    route = lab.output("news", ["ip", "route", "get", segment.flow.client_ip])
    return segment.flow, f"mtu {MTU}" in route


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="bug 89: the decoy has no socket left to take the error")
def test_too_big_on_a_refracted_flow_lowers_the_decoys_mtu_as_on_an_ordinary_one() -> None:
    with session.running("mtu", Options(taps=1, relays=1, clients=1, decoys=("news",))) as lab:
        traffic.start_ordinary(lab, 3, lab.plan.seed)
        wait_until(lambda: lowers_mtu(lab)[1], "an ordinary flow to lower it", 60)
        traffic.stop_ordinary(lab)

        lab.spawn("client0", "download", ["curl", "-so", "/dev/null", "-x", station.PROXY,
                                          "https://blocked.example/bytes/100000000/a"])
        probed = dict(lowers_mtu(lab) for _ in range(5))
        lab.stop("client0", "download")
        wait_until(lambda: probed.keys() <= labels.client_flows(lab).keys(), "flows to end", 60)
        logged = labels.client_flows(lab)
    assert any(lowered for flow, lowered in probed.items()
               if logged[flow][0].outcome == "refracted")
