"""All that leaves a user's machine, and its relay, in the whole life of the device or a browser."""

import json
import os
import select
import signal
import socket
import sys
from contextlib import suppress
from pathlib import Path
from typing import Iterator

import pytest
import test_device_link as link
from test_device_block import shell
from test_proxy import LEAKY_PAGE
from test_stream_ends import read
from test_whole_device import PAGE, PATIENCE, await_end, flows_to_decoys

from lab import device, network, session
from lab.capture import Recorder
from lab.plan import Options
from lab.runtime import ROOT, Lab, end_process, process_fields, run, wait_until

SITE_PORT, MARIONETTE = 8001, 2828
# Debian's builds, with their makers' defaults. Marionette serves only to close Firefox.
BROWSERS = {
    "chromium": 'exec /usr/lib/chromium/chromium --no-sandbox --ozone-platform=headless '
                '--disable-gpu --no-first-run "$@"',
    "firefox": """cat >"$3/prefs.js" <<END
user_pref("datareporting.healthreport.uploadEnabled", true);
user_pref("datareporting.policy.dataSubmissionPolicyBypassNotification", true);
user_pref("termsofuse.bypassNotification", true);
user_pref("toolkit.telemetry.initDelay", 0);
user_pref("remote.prefs.recommended", false);
END
exec firefox-esr --headless --marionette "$@"
"""}
TELLTALE = """<script>
const call = window.RTCPeerConnection && peer;
onload = async () => {
  do await fetch("/loaded"); while (call && call.iceGatheringState != "complete");
  fetch("/learned?" + encodeURIComponent(call?.localDescription.sdp));
};
</script>"""


@pytest.fixture(scope="module")
def lab() -> Iterator[Lab]:
    with session.running("life", Options(taps=1, relays=1, clients=3)) as running:
        yield running


@pytest.fixture
def folder() -> Iterator[Path]:
    with device.folder() as path:
        yield path


def finish(wire: Recorder) -> None:
    wait_until(lambda: process_fields(wire.pid)[0] == "S", "tcpdump to have read all")
    assert wire.stop() == 0


def packets(wire: Recorder, only: str) -> str:
    return run(["tcpdump", "-nr", wire.path, only])


def close_firefox(lab: Lab) -> None:
    with lab.inside("client2"), socket.create_connection(("127.0.0.1", MARIONETTE), 60) as remote:
        remote.recv(999)
        for number, command in enumerate(("WebDriver:NewSession", "Marionette:Quit")):
            text = json.dumps([0, number, command, {}]).encode()
            remote.sendall(b"%d:" % len(text) + text)
            remote.recv(9999)


@pytest.mark.parametrize("browser", BROWSERS)
def test_a_browser_uses_only_the_proxy_and_leaves_no_history(
        lab: Lab, folder: Path, browser: str) -> None:
    host, relay, log = lab.plan.clients[2], lab.plan.relays[0], lab.log("origin", browser)
    home, memory = folder / "home", folder / "run"
    home.mkdir()
    memory.mkdir()
    (folder / browser).write_text(f"#!/bin/sh\n{BROWSERS[browser]}")
    (folder / browser).chmod(0o755)
    page = LEAKY_PAGE.replace("ORIGIN", lab.plan.origin.ipv4)
    (folder / "index.html").write_text(page[:page.index("<script src")] + TELLTALE)
    lab.spawn("origin", browser, [sys.executable, "-m", "http.server", "-d", folder, "-b", "::",
                                  SITE_PORT])
    lab.wait_for("origin", browser, lambda: lab.listening("origin", SITE_PORT))
    wire = Recorder(lab, host, folder / "user.pcap", 128)
    with lab.inside(host):
        local_service = socket.create_server(("127.0.0.1", 81))

    pid = lab.spawn(host, browser, [
        ROOT / "packaging/refract-browser", browser, f"http://www.blocked.example:{SITE_PORT}/",
        "http://169.254.1.1/", "http://localhost:81/",
    ], {"PATH": f"{folder}:{os.environ['PATH']}", "HOME": str(home),
        "XDG_RUNTIME_DIR": str(memory)})
    lab.wait_for(host, browser, lambda: "GET /learned" in log.read_text(), 120)
    if browser == "firefox":
        close_firefox(lab)
    else:
        lab.stop(host, browser)
    await_end(lab, host, browser)
    end_process(pid)
    wait_until(lambda: not list(memory.glob("refract.*")), "the end of the browser's last helper")
    lab.stop("origin", browser)

    with local_service:
        assert not select.select([local_service], [], [], 0)[0]
    decoy = lab.plan.decoys[0].ipv4
    with lab.inside(lab.plan.decoys[0]):
        sink = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    with sink:
        # A closed port would add its error to the capture.
        sink.bind((decoy, 7))
        lab.output(host, ["bash", "-c", f"printf planted >/dev/udp/{decoy}/7"])
        lab.run(host, ["nc", "-zw", PATIENCE, decoy, 443], check=True)
    finish(wire)
    assert packets(wire, flows_to_decoys(lab))
    strays = packets(wire, f"not {flows_to_decoys(lab)}").splitlines()
    assert [line.partition(" > ")[2] for line in strays] == [f"{decoy}.7: UDP, length 7"]
    assert any(address in log.read_text() for address in relay.addresses)
    assert host.ipv4 not in log.read_text()
    assert [path for place in (home, memory) for path in place.rglob("*")
            if path.is_file() and b"blocked.example" in path.read_bytes()] == []


def test_only_decoys_flows_and_the_links_upkeep_leave_the_device(lab: Lab, folder: Path) -> None:
    router, host = lab.plan.clients[:2]
    origin, relay = lab.plan.origin, lab.plan.relays[0]

    def loads_a_page() -> bool:
        return "Courier" in lab.output(host, ["curl", "-fsS", "-m", PATIENCE, PAGE])

    def send(text: bytes, source_port: int, *to: object) -> None:
        with lab.inside(host), socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as program:
            program.bind(("", source_port))
            program.sendto(text, to)

    device.remove_proxy(lab, host)
    with lab.inside(router):
        neighbour = link.connect_cable(lab.namespace(host))
        shell("echo 1 >/proc/sys/net/ipv4/ip_forward; nft 'table ip home { chain out { "
              "type nat hook postrouting priority srcnat; iifname lan masquerade; }; }'")
    with lab.inside(host):
        shell("ip link set eth0 down; ethtool -K wan tx off")
        link.join_network()
    (network.ETC / lab.namespace(host) / "resolv.conf").write_text(
        f"nameserver {link.ROUTER}\nsearch home.provider.example\noptions ndots:5\n")
    usual_answers = link.answers_to_probes(neighbour)
    with lab.inside(origin):
        listener = socket.create_server(("", 8000), family=socket.AF_INET6)

    def connect() -> socket.socket:
        with lab.inside(host):
            return socket.create_connection((origin.ipv6, 8000), PATIENCE)

    assert lab.run(host, ["env", "REFRACT_ACCOUNT=nobody", device.SCRIPT, "up", "slip"]).returncode
    wire = Recorder(lab, router, folder / "user.pcap", 128, "lan", f"ether src {link.USER_MAC}")
    beyond = Recorder(lab, relay, folder / "relay.pcap")
    send(b"too early", 0, origin.ipv4, 9)
    client = device.start(lab, host, folder, "first", "--direct", "provider.example")
    assert loads_a_page()
    kept = lab.output(host, ["dig", "+short", "www.blocked.example"]).strip()
    for name in ("secret.onion", "secret"):
        assert b"not resolve" in lab.run(host, ["curl", name], capture_output=True).stderr
    send(b"secret lease", 68, origin.ipv4, 67)
    with lab.inside(host):
        rules = shell("ip rule")
        shell("nft flush ruleset; ip rule delete priority 70")
        wait_until(lambda: shell("ip rule") == rules, "the lost rule")
    assert loads_a_page()
    assert link.answers_to_probes(neighbour) == usual_answers
    with connect() as program:
        os.kill(client, signal.SIGKILL)
        assert read(program) == (b"", "error")
    await_end(lab, host, "first")
    device.start(lab, host, folder, "second")
    with neighbour, listener, connect():
        lab.output(host, "nft flush ruleset".split())
        lab.output(host, [device.SCRIPT, "down"])
    with suppress(OSError):
        send(b"too late", 0, kept, 9)
    send(b"planted", 0, link.ROUTER, 7)
    lab.run(host, ["nc", "-zw", PATIENCE, lab.plan.decoys[0].ipv4, 443], check=True)

    finish(wire)
    finish(beyond)
    lease = "(udp src port 68 and dst port 67)"
    allowed = (flows_to_decoys(lab), lease, f"(arp src host {link.USER})",
               "(icmp6 and ip6[40] >= 133 and ip6[40] <= 136)", "(ip6 dst ff02::16)")
    strays = packets(wire, f"not ({' or '.join(allowed)})").splitlines()
    assert [line.partition(" > ")[2] for line in strays] == [f"{link.ROUTER}.7: UDP, length 7"]
    assert packets(wire, lease)
    passed_on = beyond.path.read_bytes()
    assert [word for word in (b"blocked", b"secret", b"provider") if word in passed_on] == \
        [b"blocked"]
