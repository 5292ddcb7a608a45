"""A cold client on the networks that people have. Plain curl on the same one is the control."""

import json
import re
import shutil
import socket
import ssl
import struct
import threading
import time
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any, Callable, Iterator
from urllib.request import ProxyHandler, build_opener

import pytest

from lab import faults, fleet, links, page, pcap, session, station, traffic, wiring
from lab.capture import Recorder
from lab.errors import LabError
from lab.network import server_name
from lab.plan import Options
from lab.runtime import BIN, Lab, run, wait_until

IPV6 = "2001:db8:1:77::10"
BOX_PORT, BOX_MARK, SO_ORIGINAL_DST = 4443, 7, 80
Tool = Callable[[socket.socket, bytes], object]


@pytest.fixture(scope="module")
def lab() -> Iterator[Lab]:
    with session.running("networks", Options(taps=1, relays=1, clients=1)) as running:
        yield running


def start_cold(lab: Lab, *control: str) -> None:
    client = lab.plan.clients[0]
    faults.kill(lab, client)
    assert lab.output(client, ["curl", "-sSI", "--max-time", 20, *control, "https://files.example"])
    lab.log(client, station.JOB).write_text("")
    faults.wipe(lab, client)


def load_the_page(lab: Lab, *control: str) -> None:
    start_cold(lab, *control)
    # The proxy refuses a program that no relay has answered within 10 s.
    took = lab.output("client0", ["curl", "-fsS", "-o", "/dev/null", "-w", "%{time_total}",
                                  "-x", station.PROXY, "https://blocked.example/"])
    print(f"the page took {took} s")
    large = ["curl", "-fsS", "https://blocked.example/bytes/300000/a", "-o", "/dev/null"]
    lab.output("client0", [*large, "-x", station.PROXY])


def be_told(lab: Lab, words: str, *control: str) -> None:
    start_cold(lab, *control)
    wait_until(lambda: words in lab.log("client0", station.JOB).read_text(), words)


@pytest.mark.parametrize("settings", [
    "tcp_ecn=1", "tcp_ecn=3", "tcp_sack=0 tcp_dsack=0 tcp_timestamps=0 tcp_rfc1337=1",
    "tcp_window_scaling=0 ip_default_ttl=128 ip_no_pmtu_disc=1",
])
def test_tcp_settings(lab: Lab, settings: str) -> None:
    wanted = [f"net.ipv4.{setting}" for setting in settings.split()]
    before = lab.output("client0", ["sysctl", *(each.partition("=")[0] for each in wanted)])
    try:
        if lab.run("client0", ["sysctl", "-qw", *wanted]).returncode != 0:
            pytest.skip("this kernel has no such setting")
        load_the_page(lab)
    finally:
        lab.output("client0", ["sysctl", "-qp-"], before)


@pytest.mark.parametrize("route", ["untapped", "nowhere"])
def test_an_ipv6_route_that_meets_no_station(lab: Lab, route: str) -> None:
    plan, conditions = lab.plan, links.conditions(lab)
    tables = wiring.internet(plan, conditions), wiring.backplane(plan, conditions)
    if route == "untapped":
        tables[0]["routes"] += [
            {**way, "destination": IPV6} for way in tables[0]["routes"]
            if way["destination"] == plan.clients[0].ipv4 and not way["source"]]
    links.load(lab, conditions, tables)
    lab.output("censor", ["ip", "route", "replace", IPV6, "dev", "client0"])
    lab.output("client0", ["ip", "-batch", "-"], f"address add {IPV6} dev eth0 nodad\n"
                                                 "route add ::/0 dev eth0\n")
    decoy = plan.host("files")
    both = f"[{decoy.ipv6}]" + (f",{decoy.ipv4}" if route == "nowhere" else "")
    try:
        load_the_page(lab, "--resolve", f"files.example:443:{both}")
    finally:
        lab.output("client0", ["ip", "-batch", "-"], f"route del ::/0\naddress del {IPV6} dev eth0")


def carry(source: socket.socket, sink: socket.socket) -> None:
    with suppress(OSError):
        while data := source.recv(65536):
            sink.sendall(data)
        sink.shutdown(socket.SHUT_WR)


@contextmanager
def box(lab: Lab, serve: Callable[[socket.socket], object]) -> Iterator[None]:
    """Gets every connection to port 443, as ByeDPI, an antivirus or a transparent proxy does."""
    def handle(near: socket.socket) -> None:
        with suppress(OSError), near:
            near.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            serve(near)

    def accept() -> None:
        with suppress(OSError):
            while True:
                threading.Thread(target=handle, args=listener.accept()[:1], daemon=True).start()

    with lab.inside("client0"):
        listener = socket.create_server(("127.0.0.1", BOX_PORT))
    threading.Thread(target=accept, daemon=True).start()
    lab.output("client0", ["nft", "-f", "-"], f"""table ip box {{ chain out {{
        type nat hook output priority -100
        meta mark != {BOX_MARK} tcp dport 443 redirect to :{BOX_PORT}
    }}; }}""")
    try:
        yield
    finally:
        lab.output("client0", "nft delete table ip box".split())
        listener.shutdown(socket.SHUT_RD)
        listener.close()


def forwarding(lab: Lab, tool: Tool) -> Callable[[socket.socket], None]:
    def serve(near: socket.socket) -> None:
        port, address = struct.unpack("!2xH4s8x", near.getsockopt(0, SO_ORIGINAL_DST, 16))
        with lab.inside("client0"):
            far = socket.socket()
        with far:
            far.setsockopt(socket.SOL_SOCKET, socket.SO_MARK, BOX_MARK)
            far.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            far.connect((socket.inet_ntoa(address), port))
            tool(far, near.recv(65536))
            back = threading.Thread(target=carry, args=(far, near), daemon=True)
            back.start()
            carry(near, far)
            back.join()
    return serve


def segments(*cuts: int) -> Tool:
    def send(far: socket.socket, hello: bytes) -> None:
        for start, end in zip((0, *cuts), (*cuts, len(hello))):
            far.sendall(hello[start:end])
            time.sleep(0.002)
    return send


def records(cut: int) -> Tool:
    return lambda far, hello: far.sendall(b"".join(
        hello[:3] + len(part).to_bytes(2) + part for part in (hello[5:cut], hello[cut:])))


def other_version(far: socket.socket, hello: bytes) -> None:
    far.sendall(hello[:2] + b"\3" + hello[3:])


def disorder(far: socket.socket, hello: bytes) -> None:
    """The first piece dies at the first router, and so arrives last, when it is sent again."""
    for ttl, piece in ((1, hello[:3]), (-1, hello[3:])):
        far.setsockopt(socket.IPPROTO_IP, socket.IP_TTL, ttl)
        far.sendall(piece)


def urgent_byte(far: socket.socket, hello: bytes) -> None:
    far.send(hello[:150] + b"a", socket.MSG_OOB)
    far.sendall(hello[150:])


@pytest.mark.parametrize(
    "tool", [segments(2), segments(40, 150), records(6), records(150), disorder, other_version],
    ids=["2", "40", "records6", "records150", "disorder", "version"])
def test_a_tool_that_cuts_up_the_hello(lab: Lab, tool: Tool) -> None:
    with box(lab, forwarding(lab, tool)):
        load_the_page(lab)


def answering(context: ssl.SSLContext) -> Callable[[socket.socket], None]:
    def serve(near: socket.socket) -> None:
        with context.wrap_socket(near, server_side=True) as inner:
            inner.recv(65536)
            inner.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")
    return serve


def test_a_box_that_answers_for_every_site_is_named(lab: Lab, tmp_path: Path) -> None:
    pem = tmp_path / "box.pem"
    run(["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=box",
         "-keyout", pem, "-out", pem])
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(pem)
    with box(lab, answering(context)):
        be_told(lab, "intercepted", "--insecure")


# With an empty list of Certificate Transparency's timestamps it passes for a public site.
@pytest.mark.parametrize("more, state", [
    ([], "intercepted"), (["-addext", "1.3.6.1.4.1.11129.2.4.2=DER:04020000"], "no station"),
], ids=["scanner", "public"])
def test_a_box_whose_root_the_computer_trusts_is_named(lab: Lab, tmp_path: Path, more: list[str],
                                                       state: str) -> None:
    root, site = tmp_path / "root.pem", tmp_path / "site.pem"
    names = ",".join(f"DNS:{server_name(decoy)}" for decoy in lab.plan.decoys)
    issue = ["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes"]
    run([*issue, "-subj", "/CN=scanner", "-keyout", root, "-out", root])
    run([*issue, "-subj", "/CN=site", "-keyout", site, "-out", site, "-CA", root,
         "-addext", "basicConstraints=CA:FALSE", "-addext", f"subjectAltName={names}", *more])
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(site)

    # By default a bundle brings no roots, and the client takes the computer's.
    folder = shutil.copytree(fleet.fleet_file(lab).parent, tmp_path / "fleet")
    settings = folder / "fleet.toml"
    settings.write_text(settings.read_text().replace('roots = "ca.pem"', ""))
    with suppress(LabError):  # It saves the bundle, and then reaches no node.
        run(["unshare", "--net", BIN / "refractctl", "--fleet", settings, "bundle"])
    program, _, *publisher = fleet.client(lab)
    log = lab.log("client0", "scanned")
    log.write_text("")
    with box(lab, answering(context)):
        lab.spawn("client0", "scanned", [
            "env", f"SSL_CERT_FILE={root}", program, folder / "bundle.txt", *publisher,
            "--state", tmp_path / "state", "--listen", "127.0.0.1:1081"])
        wait_until(lambda: "HTTPS scanning" in log.read_text(), "the advice")
        lab.stop("client0", "scanned")
    assert set(re.findall("info: (intercepted|no station)", log.read_text())) == {state}


def test_a_sign_in_page_that_speaks_no_tls_is_named(lab: Lab) -> None:
    def serve(near: socket.socket) -> None:
        near.recv(65536)
        near.sendall(b"HTTP/1.1 302 Found\r\nContent-Length: 0\r\n\r\n")

    with box(lab, serve):
        assert "302" in lab.output("client0", ["curl", "-sSI", "http://files.example:443"])
        faults.wipe(lab, lab.plan.clients[0])
        wait_until(lambda: re.search("handshakes fail.*sign-in page",
                                     lab.log("client0", station.JOB).read_text()), "the advice")


def test_decoy_check_refuses_a_site_that_would_never_hand_off(lab: Lab) -> None:
    def check(name: str, *more: object) -> str:
        return str(lab.run("client0", [
            BIN / "refractctl", "--fleet", fleet.fleet_file(lab), "decoy", "check",
            f"{name}.example", *more], capture_output=True, text=True).stdout)

    assert "is fine so far" in check("photos")
    lab.output("photos", "sysctl -q net.netfilter.nf_conntrack_tcp_loose=0".split())
    lab.output("photos", ["nft", "-f", "-"], """table inet guard {
        chain early { type filter hook prerouting priority raw; tcp dport 443 tcp flags syn notrack
        }
        chain in { type filter hook input priority filter
            tcp dport 443 ct state invalid,untracked synproxy mss 1460 wscale 7 timestamp sack-perm
        }
    }""")
    try:
        assert lab.output("client0", ["curl", "-sSI", "https://photos.example"])
        assert "a SYN proxy answers" in check("photos")
    finally:
        lab.output("photos", "nft delete table inet guard".split())


@pytest.mark.parametrize("options, padding, words", [
    ("", 0, "is fine so far"), ("-Verify 1", 0, "a client's certificate"),
    ("", 70_000, "a relay follows only 65536"),
])
def test_decoy_check_names_a_handshake_that_no_relay_could_follow(
        lab: Lab, tmp_path: Path, options: str, padding: int, words: str) -> None:
    (tmp_path / "fleet.toml").write_text('version = 1\n[station]\nkeys = [1]\nroots = "site.pem"\n')
    pem = tmp_path / "site.pem"
    run(["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=site",
         "-addext", "subjectAltName=DNS:photos.example", "-addext", f"nsComment=a{'a' * padding}",
         "-keyout", tmp_path / "key", "-out", pem])
    lab.spawn("photos", "site", ["openssl", "s_server", "-www", "-accept", 8443, "-cert", pem,
                                 "-key", tmp_path / "key", *options.split()])
    lab.wait_for("photos", "site", lambda: lab.listening("photos", 8443))
    done = lab.run("client0", [BIN / "refractctl", "--fleet", tmp_path / "fleet.toml", "decoy",
                               "check", "photos.example", "--port", 8443],
                   capture_output=True, text=True)
    lab.stop("photos", "site")
    assert words in done.stdout and done.returncode == bool(options or padding), done


def test_a_check_names_a_port_that_is_taken(lab: Lab) -> None:
    said = lab.run("relay0", [BIN / "refract-relay", "--fleet", fleet.fleet_file(lab), "--name",
                              "relay0", "--check"], capture_output=True, text=True)
    assert said.returncode == 0 and f":{fleet.METRICS_PORT} is in use" in said.stderr
    assert "default route" not in said.stderr


def merge(captures: list[Path], into: Path, apart: bool = True,
          place: Callable[[int, bytes], int] = lambda at, frame: at) -> None:
    """Into one pcapng file, with an interface for each if they are kept apart."""
    def block(kind: int, body: bytes) -> bytes:
        body += bytes(-len(body) % 4)
        return struct.pack("<II", kind, len(body) + 12) + body + struct.pack("<I", len(body) + 12)

    blocks, frames = [block(0x0A0D0D0A, struct.pack("<IHHq", 0x1A2B3C4D, 1, 0, -1))], []
    for index, capture in enumerate(captures):
        blocks.append(block(1, struct.pack("<HHIHHB", 1, 0, 2000 + index, 9, 1, 9)))
        with capture.open("rb") as stream:
            frames += [(at, index * apart, frame) for at, frame in pcap.frames(stream)]
    blocks += [block(6, struct.pack("<5I", index, *divmod(at, 2**32), *[len(frame)] * 2) + frame)
               for at, index, frame in sorted(frames, key=lambda each: place(each[0], each[2]))]
    into.write_bytes(b"".join(blocks))


def test_rotated_cut_and_merged_captures_lose_no_visit(lab: Lab, tmp_path: Path) -> None:
    near = Recorder(lab, "client0", tmp_path / "near.pcap")
    recorder, keys = Recorder(lab, "news", tmp_path / "whole.pcap"), tmp_path / "keys"
    traffic.record_visits(lab, "client0", ["news"], 30, 1, keys, 6)
    recorder.stop()
    near.stop()
    merge([near.path, recorder.path], tmp_path / "merged")
    run(["tcpdump", "-r", recorder.path, "--nano", "-Z", "root", "-C", 1, "-w", tmp_path / "part"])
    parts = sorted(tmp_path.glob("part*"), reverse=True)
    with parts[0].open("ab") as last:
        last.write(b"\0" * 7)
    run(["gzip", parts[-1]])
    parts[-1] = parts[-1].with_suffix(".gz")

    def learn(*captures: Path) -> str:
        # Without this machine's speed, which differs from run to run.
        return fleet.refractctl(lab, "profile", "learn", "--host", "news.example", "--keylog", keys,
                                "--captured-elsewhere", "--out", tmp_path / "profile",
                                "--capture", *captures)

    said = learn(*parts)
    assert len(parts) > 1 and "1 packet is cut off" in said
    assert said.splitlines()[0] == learn(recorder.path).splitlines()[0]
    assert learn(tmp_path / "merged").splitlines()[0] == learn(
        near.path, recorder.path).splitlines()[0]

    merge([recorder.path] * 2, tmp_path / "doubled", apart=False)
    # What is left out, such as the end of an earlier test's connection, is there twice as well.
    once, twice = ((learn(path).splitlines()[0], (tmp_path / "profile").read_bytes())
                   for path in (recorder.path, tmp_path / "doubled"))
    assert once == twice
    # As when one processor stamps the server's packets, and is slow to write them down.
    merge([recorder.path], tmp_path / "disordered", place=lambda at, frame: at + 5_000_000 * (
        frame[34:36] == (443).to_bytes(2, "big")))
    assert once == (learn(tmp_path / "disordered").splitlines()[0],
                    (tmp_path / "profile").read_bytes())
    merge([near.path, recorder.path], tmp_path / "mixed", apart=False)
    with pytest.raises(LabError, match="captured at two places"):
        learn(tmp_path / "mixed")
    merge([recorder.path], tmp_path / "unsorted", place=lambda at, frame: -at)
    with pytest.raises(LabError, match="out of order; sort the file"):
        learn(tmp_path / "unsorted")


def test_a_tool_whose_flows_cannot_be_followed_is_named_at_both_ends(lab: Lab) -> None:
    """The operator sees it on the status page, which plots no more useful bytes than bytes."""
    with page.serving(lab) as url:
        def figures() -> Any:
            with build_opener(ProxyHandler({})).open(url + "status.json") as answer:
                return json.load(answer)

        with box(lab, forwarding(lab, urgent_byte)):
            be_told(lab, "a tool such as")
        load_the_page(lab)
        wait_until(lambda: any(each.get("useful") for each in figures()["history"]), "traffic")
        history = figures()["history"]
    assert any("reason odd_segments" in point for point in history)
    assert all(point["useful"] <= point["cover"] for point in history)
