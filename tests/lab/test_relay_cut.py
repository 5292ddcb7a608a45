"""A cut of a relay's backplane resets no stream, and a loss of power does once it is known."""

import random
import re
import select
import socket
import ssl
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from lab import faults, fleet, session, station
from lab.plan import Options
from lab.runtime import BIN, wait_until
from lab.traffic import assets
from lab.traffic.sites import ORIGIN
from test_stream_ends import PATIENCE, PORT, connect, read

CUT_SECONDS = 12
SOCKETS = ["ss", "-Htnoi", "dport", "=", PORT]
DROP_SYNS = f"""table inet syns {{ chain input {{ type filter hook input priority 0
    tcp dport {PORT} tcp flags == syn drop
}}; }}"""
BODY = random.Random(1).randbytes(400_000)
POST = b"POST /pay HTTP/1.1\r\nContent-Length: %d\r\n\r\n%s" % (len(BODY), BODY)
ANSWER = b"HTTP/1.1 204 No Content\r\n\r\n"


def secure(lab, pool, program, destination):
    server = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    server.load_cert_chain(assets.key_and_chain(ORIGIN))
    accepted = pool.submit(server.wrap_socket, destination, server_side=True)
    client = ssl.create_default_context(cafile=lab.ca_file)
    return client.wrap_socket(program, server_hostname="blocked.example"), accepted.result()


def relay_of(lab, destination):
    return lab.plan.by_address[destination.getpeername()[0]]


def test_an_https_post_to_a_stalled_site_outlives_a_cut_and_a_loss_of_power_is_an_error():
    with ThreadPoolExecutor(1) as pool, \
            session.running("cut", Options(taps=1, relays=2, clients=1)) as lab:
        program, site = secure(lab, pool, *connect(lab))
        relay = relay_of(lab, site)
        with program, site:
            sent = pool.submit(program.sendall, POST)
            assert read(site, 1)[0] == POST[:1]
            faults.cut(lab, relay)
            time.sleep(CUT_SECONDS)
            other, its_site = connect(lab)
            with other, its_site:
                assert relay_of(lab, its_site) != relay
            faults.heal(lab, relay)
            assert read(site, len(POST) - 1)[0] == POST[1:]
            sent.result()
            site.sendall(ANSWER)
            assert read(program, len(ANSWER))[0] == ANSWER

        program, site = connect(lab)
        with program, site:
            faults.wipe(lab, relay_of(lab, site), down_seconds=4)
            assert read(program) == (b"", "error")


def test_a_paused_relays_dial_stays_the_only_one():
    """The site's kernel drops the first SYNs, so that the relay pauses with a dial under way."""
    with session.running("onedial", Options(taps=1, relays=2, clients=1)) as lab:
        other, its_site = connect(lab)
        relay = relay_of(lab, its_site)
        lab.output("origin", ["nft", "-f", "-"], DROP_SYNS)
        with lab.inside("origin"):
            listener = socket.create_server(("", PORT))
        with lab.inside("client0"):
            program = socket.create_connection(("127.0.0.1", station.PROXY_PORT), PATIENCE)
        with other, its_site, listener, program:
            program.sendall(b"\5\1\0\5\1\0\3\17blocked.example" + PORT.to_bytes(2))
            wait_until(lambda: "SYN-SENT" in lab.output(relay.name, SOCKETS), "the dial", PATIENCE)
            faults.pause(lab, relay)
            lab.output("origin", ["nft", "delete", "table", "inet", "syns"])
            listener.settimeout(PATIENCE)
            with listener.accept()[0] as served:
                time.sleep(CUT_SECONDS + 3)
                faults.resume(lab, relay)
                assert read(program, 12)[0][3] == 0
                program.sendall(b"once")
                assert read(served, 4)[0] == b"once"
                assert not select.select([listener], [], [], 0)[0]


def test_a_firewall_that_refuses_for_a_relay_is_not_taken_for_its_death():
    with session.running("refusal", Options(taps=1, relays=2, clients=1)) as lab:
        program, site = connect(lab)
        relay = relay_of(lab, site)
        with program, site:
            # Its own packets pass by the firewall, so it is also kept from sending any.
            faults.pause(lab, relay)
            lab.output(relay, ["nft", "table inet fault { chain in { type filter hook input"
                                      " priority 0; iifname backplane reject; }; }"])
            program.sendall(b"line")
            time.sleep(CUT_SECONDS)
            lab.output(relay, ["nft", "delete table inet fault"])
            faults.resume(lab, relay)
            assert read(site, 4)[0] == b"line"
            site.sendall(ANSWER)
            assert read(program, len(ANSWER))[0] == ANSWER


def stall_a_request(lab, relay, program):
    program.sendall(POST)
    wait_until(lambda: re.search(r"(?s)persist.*backoff:[2-9]", lab.output(relay, SOCKETS)),
               "the site's window to stay shut", 60)


def test_a_relay_that_reads_of_its_removal_delivers_no_more():
    with session.running("removal", Options(taps=1, relays=2, clients=1)) as lab:
        program, site = connect(lab)
        relay = relay_of(lab, site)
        with program, site:
            stall_a_request(lab, relay, program)
            remove = [BIN / "refractctl", "--fleet", fleet.fleet_file(lab), "relay", "remove",
                      relay.name]
            faults.cut(lab, relay)
            assert "may only be cut off" in lab.run("operator", remove, capture_output=True,
                                                    text=True).stderr
            lab.output("operator", [*remove, "--force"])
            assert read(program) == (b"", "error")
            wait_until(lambda: not lab.output(relay, SOCKETS), "the relay to reset the site", 30)
            arrived, ending = read(site)
            assert len(arrived) < len(POST) and ending == "error"


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="bug 3300: a relay that never reads of its removal goes on delivering")
def test_no_request_follows_the_error_that_a_forced_removal_gives():
    with session.running("removal", Options(taps=1, relays=2, clients=1)) as lab:
        program, site = connect(lab)
        relay = relay_of(lab, site)
        with program, site:
            stall_a_request(lab, relay, program)
            faults.pause(lab, relay)
            lab.output("operator", [BIN / "refractctl", "--fleet", fleet.fleet_file(lab),
                                    "relay", "remove", relay.name, "--force"])
            if read(program) != (b"", "error"):
                pytest.fail("the removal gave the program no error")
            arrived = len(site.recv(len(POST), socket.MSG_PEEK))
            assert len(read(site, arrived + 1)[0]) == arrived
