"""The lab's stalls stop a host's daemon and its kernel's answers, and lose nothing."""

import socket
import time

import pytest

from bench import crowds
from bench.stall_runs import real
from lab import faults, links, losses, session, stalls, station
from lab.errors import LabError
from lab.network import BLOCKED_NAME
from lab.plan import Options
from lab.routes import Conditions, route
from lab.runtime import process_fields, wait_until
from lab.wiring import BACKPLANE, INTERNET, east_port

LONG = stalls.Stalls(ms=500, share=0.5)
BURST = 2000


def knock(lab, host):
    """When a SYN left for a closed port, and when the host's kernel had refused it."""
    with lab.inside(lab.plan.operator), socket.socket() as link:
        sent = time.monotonic()
        with pytest.raises(ConnectionRefusedError):
            link.connect((host.backplane, 9))
        return sent, time.monotonic()


def test_a_stalled_host_stands_still_and_loses_no_frame():
    options = Options(taps=1, relays=1, clients=1, decoys=("news",), backplane_ms=8)
    with session.running("stalling", options) as lab:
        sent, refused = knock(lab, lab.plan.relays[0])
        assert refused - sent >= 0.008
        before = losses.frames(lab)
        for host in lab.plan.nodes:
            pid = lab.pid(host, station.JOB)

            def held_for_long():
                wait_until(lambda: process_fields(pid)[0] == "T", "the daemon to be stopped")
                held = links.ask(lab, BACKPLANE)["stalled"]
                sent, refused = knock(lab, host)
                return links.ask(lab, BACKPLANE)["stalled"] > held and refused - sent > 0.1

            with stalls.stalling(lab, [host], LONG):
                wait_until(held_for_long, "the kernel to stand still with it")
            assert process_fields(pid)[0] != "T" and stalls.made(lab, host)

        for host in lab.plan.nodes:
            faults.inject(lab, "stall", host.name)
        held = links.ask(lab, INTERNET)["stalled"]

        def holds_a_users_frame():
            """Whether the page loads as well is for the benchmark to judge."""
            lab.run("client0", ["curl", "-m", 10, "-x", station.PROXY, f"https://{BLOCKED_NAME}"],
                    capture_output=True)
            return links.ask(lab, INTERNET)["stalled"] > held

        wait_until(holds_a_users_frame, "a frame to be held on the way to a decoy")
        for host in lab.plan.nodes:
            faults.inject(lab, "heal", host.name)
            assert lab.pid(host, stalls.JOB) is None
        assert losses.frames(lab) == before
        with pytest.raises(LabError, match="not a node"):
            faults.inject(lab, "stall", "client0")


def test_the_rig_loses_no_frame_of_a_tap_that_catches_up_and_counts_a_planted_loss():
    with real.far_apart(seed=1, backplane_ms=8) as rig:
        lab, tap, decoy = rig.lab, rig.lab.plan.taps[0], rig.lab.plan.decoys[0]
        client = next(each for each in map(crowds.user, range(8)) if each.ipv4 and
                      route(lab.plan, Conditions(), each, decoy).down == (tap.name,))
        crowds.wire_up(lab, Conditions(), range(8))
        before, pid = losses.frames(lab), lab.pid(tap, station.JOB)

        def count(name):
            return links.ask(lab, INTERNET)[name]

        def send(frames):
            with lab.inside(decoy), socket.socket(type=socket.SOCK_DGRAM) as udp:
                for _ in range(frames):
                    udp.sendto(bytes(1000), (client.ipv4, 9))

        def holds_a_burst():
            held, carried = count("stalled"), count("frames")
            wait_until(lambda: process_fields(pid)[0] == "T", "the daemon to be stopped")
            send(BURST)
            # Each comes to the simulator twice: from the decoy, and from the tap.
            wait_until(lambda: count("frames") >= carried + 2 * BURST
                       or losses.frames(lab) != before, "the burst to pass the tap")
            return count("stalled") - held > BURST / 2

        with stalls.stalling(lab, [tap], LONG):
            wait_until(holds_a_burst, "a burst to meet a stall")
        assert losses.frames(lab) == before

        port = east_port(tap.name)
        lab.output(INTERNET, ["tc", "qdisc", "change", "dev", port, "root", "pfifo", "limit", 0])
        send(10)
        wait_until(lambda: losses.frames(lab)[f"in the queue of {INTERNET}'s {port}"] >= 10,
                   "the loss to be counted")
