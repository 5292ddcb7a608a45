"""refract-client as its user meets it: the proxy's manners, its errors, and a browser's leaks."""

import math
import os
import pty
import re
import signal
import socket
import struct
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from glob import glob
from http.client import HTTPResponse
from pathlib import Path
from typing import Iterator

import pytest

from lab import censor, faults, fleet, network, session, station
from lab.plan import Options
from lab.runtime import BIN, ROOT, Lab, run, wait_until

PORT = 8000


@pytest.fixture(scope="module")
def lab() -> Iterator[Lab]:
    with session.running("proxy", Options(taps=1, relays=1, clients=1)) as running:
        yield running


@pytest.fixture
def server(lab: Lab) -> Iterator[socket.socket]:
    with lab.inside("origin"):
        listener = socket.create_server(("::", PORT), family=socket.AF_INET6, dualstack_ipv6=True)
    with listener:
        listener.settimeout(60)
        yield listener


def dial(lab: Lab) -> socket.socket:
    with lab.inside("client0"):
        return socket.create_connection(("127.0.0.1", station.PROXY_PORT), timeout=60)


def socks(lab: Lab, host: str, port: int, early: bytes = b"") -> tuple[socket.socket, int]:
    """The connection and the reply's code."""
    app = dial(lab)
    app.sendall(b"\5\1\0\5\1\0\3" + bytes([len(host)]) + host.encode() + port.to_bytes(2) + early)
    return app, b"".join(app.recv(1) for _ in range(12))[3]


def read_all(connection: socket.socket) -> bytes:
    return connection.makefile("rb").read()


def read_answer(connection: socket.socket) -> HTTPResponse:
    answer = HTTPResponse(connection)
    answer.begin()
    return answer


def test_http_connect(lab: Lab) -> None:
    assert lab.output("client0", ["curl", "-fsS", "-x", f"http://127.0.0.1:{station.PROXY_PORT}",
                                  "https://blocked.example/"])


@pytest.mark.parametrize("program", [
    ["curl", "-fsS", "-x", "http://127.0.0.1:1080"],
    ["curl", "-fsS", "-x", "socks4a://127.0.0.1:1080"],
    ["wget", "-qO-", "-e", "http_proxy=127.0.0.1:1080"],
    ["/usr/lib/apt/apt-helper", "-qq", "-o", "Acquire::http::Proxy=http://127.0.0.1:1080",
     "-o", "APT::Sandbox::User=root", "download-file"],
], ids=["curl", "socks4a", "wget", "apt"])
def test_plain_http(lab: Lab, tmp_path: Path, program: list[str]) -> None:
    """The server keeps connections open, and a program must not reuse one for another address."""
    words = {name: name * 30_000 for name in "ab"}
    for name, text in words.items():
        (tmp_path / name).write_text(text)
    lab.spawn("origin", "plain", [sys.executable, "-m", "http.server", "-p", "HTTP/1.1",
                                  "-d", tmp_path, PORT + 2])
    lab.wait_for("origin", "plain", lambda: lab.listening("origin", PORT + 2))
    urls = [f"http://blocked.example:{PORT + 2}/{name}" for name in words]
    if "download-file" in program:
        lab.output("client0", [*program, urls[0], tmp_path / "c", "", urls[1], tmp_path / "d", ""])
        got = (tmp_path / "c").read_text() + (tmp_path / "d").read_text()
    else:
        got = lab.output("client0", [*program, *urls])
    lab.stop("origin", "plain")
    assert got == "".join(words.values())


@contextmanager
def forwarded(lab: Lab, head: str) -> Iterator[tuple[socket.socket, socket.socket]]:
    """Both ends of an http:// request, once the site has read its head."""
    with lab.inside("origin"):
        listener = socket.create_server(("", PORT + 3))
    with lab.inside("client0"):
        program = socket.create_connection(("127.0.0.1", station.PROXY_PORT), 60)
    listener.settimeout(60)
    with listener, program:
        program.sendall(head.format(f"http://blocked.example:{PORT + 3}/").encode())
        with listener.accept()[0] as site:
            site.settimeout(60)
            with site.makefile("rb", buffering=0) as request:
                while request.readline().strip():
                    pass
            yield program, site


def test_a_response_that_ends_inside_its_head_is_an_error(lab: Lab) -> None:
    with forwarded(lab, "GET {} HTTP/1.1\r\n\r\n") as (program, site):
        site.sendall(b"HTTP/1.1 200 OK\r\nServer: cut")
        site.close()
        assert read_all(program).startswith(b"HTTP/1.1 520 ")


def test_so_is_none_at_all_once_the_program_has_had_a_first_byte(lab, server) -> None:
    faults.inject(lab, "pause", "client0")
    with dial(lab) as program:
        program.sendall(b"GET http://blocked.example:%d/ HTTP/1.1\r\n\r\n" % PORT)
        program.shutdown(socket.SHUT_WR)
        faults.inject(lab, "resume", "client0")
        with server.accept()[0] as site:
            site.settimeout(60)
            read_all(site)
        assert read_all(program).startswith(b"HTTP/1.1 520 ")


def test_so_is_a_reset_after_an_interim_answer_that_became_a_100(lab: Lab) -> None:
    with forwarded(lab, "POST {} HTTP/1.1\r\nContent-Length: 0\r\n\r\n") as (program, site):
        site.sendall(b"HTTP/1.1 102 Processing\r\n\r\n")
        assert program.recv(100) == b"HTTP/1.1 100 Continue\r\n\r\n"
        site.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        site.close()
        assert program.recv(100).startswith(b"HTTP/1.1 520 ")


def test_a_redirection_ends_though_its_program_has_given_the_upload_up(lab: Lab) -> None:
    with forwarded(lab, "PUT {} HTTP/1.1\r\nContent-Length: 9\r\n\r\n") as (program, site):
        site.sendall(b"HTTP/1.1 303 See\r\nContent-Length: 2\r\n\r\nok")
        assert read_answer(program).read() == b"ok"


def test_a_301_does_not_wait_behind_an_upload_that_nobody_reads(lab: Lab) -> None:
    with forwarded(lab, "PUT {} HTTP/1.1\r\nContent-Length: 99999999\r\n\r\n") as (program, site):
        program.settimeout(0.5)
        with suppress(TimeoutError):
            program.sendall(bytes(40 << 20))
        program.settimeout(60)
        site.sendall(b"HTTP/1.1 301 Moved\r\nContent-Length: 2\r\n\r\nok")
        assert read_answer(program).read() == b"ok"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 1725: what is left of 1721")
@pytest.mark.parametrize("status, sent", [(303, 3), (307, 40 << 20)], ids=["pauses", "outruns"])
def test_an_early_redirection_cuts_no_upload(lab: Lab, status: int, sent: int) -> None:
    """Node stops its upload, with no error, at the end of an answer that closes the connection."""
    with forwarded(lab, "PUT {} HTTP/1.1\r\nContent-Length: 99999999\r\n\r\n") as (program, site):
        program.settimeout(0.5)
        with suppress(TimeoutError):
            program.sendall(bytes(sent))
        program.settimeout(60)
        site.sendall(b"HTTP/1.1 %d Elsewhere\r\nContent-Length: 2\r\n\r\nok" % status)
        with read_answer(program) as answer, suppress(TimeoutError):
            answer.read()
            assert not answer.will_close


@pytest.mark.parametrize("program", [["curl", "-sx", "127.0.0.1:1080"],
                                     ["wget", "-qO-", "-e", "http_proxy=127.0.0.1:1080"]],
                         ids=["curl", "wget"])
def test_a_site_that_stays_open_cannot_answer_for_the_next(lab, server, program) -> None:
    answer = b"HTTP/1.1 200 OK\r\nConnection : keep-alive\r\nContent-Length: 4\r\n\r\n"
    urls = [f"http://{host}:{PORT}/" for host in ("blocked.example", lab.plan.origin.ipv4)]
    with ThreadPoolExecutor() as pool:
        printed = pool.submit(lab.output, "client0", ["timeout", 60, *program, *urls])
        with server.accept()[0] as first:
            first.recv(999)
            first.sendall(answer + b"one " + answer + b"fake")
            with server.accept()[0] as second:
                second.recv(999)
                second.sendall(answer + b"two.")
                assert printed.result() == "one two."


def test_a_connection_carries_one_request(lab: Lab) -> None:
    offer = "GET {0} HTTP/1.1\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\r\n"
    with forwarded(lab, offer + "DELETE {0}file HTTP/1.1\r\n\r\n") as (program, site):
        site.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: 1\r\nConnection: keep-alive\r\n\r\na")
        answer = read_answer(program)
        assert answer.will_close and answer.read() == b"a"
        program.sendall(b"GET http://other.example/ HTTP/1.1\r\nCookie: secret\r\n\r\n")
        program.close()
        assert read_all(site) == b""


@pytest.fixture
def prompt_client(lab):
    """Whatever runs on the client's host, Wine's server included, goes before all other work."""
    threads = [int(thread) for pid in run(["ip", "netns", "pids", lab.namespace(
        lab.plan.clients[0])]).split() for thread in glob("*", root_dir=f"/proc/{pid}/task")]

    def renice(nice):
        for thread in threads:
            with suppress(ProcessLookupError):
                os.setpriority(os.PRIO_PROCESS, thread, nice)

    renice(-20)
    yield
    renice(os.nice(0))


def test_a_request_is_sent_though_its_program_wants_no_answer(lab, server, prompt_client) -> None:
    """A client that is kept from running cannot tell this program from one that has given up. The
    relay is paused for longer than the half second that tells them apart."""
    request = b"POST http://blocked.example:%d/ HTTP/1.1\r\nContent-Length: 5\r\n\r\nhello" % PORT
    faults.inject(lab, "pause", "relay0")
    with dial(lab) as beacon:
        # The end of the request is held until the close, so they come in one segment.
        beacon.send(request, socket.MSG_MORE)
    time.sleep(1)
    faults.inject(lab, "resume", "relay0")
    with server.accept()[0] as site:
        site.settimeout(60)
        got = b""
        while not got.endswith(b"hello") and (more := site.recv(999)):
            got += more
    assert got.endswith(b"hello")


@pytest.mark.parametrize("size, paused", [(0, "relay0"), (200_000, "relay0"), (0, "client0")])
def test_a_request_is_not_sent_once_its_program_has_given_up(lab, server, size, paused) -> None:
    if paused == "client0" and fleet.CLIENT.name != "refract-client":
        pytest.skip("it cannot see how long a request has waited for it")
    request = b"POST http://blocked.example:%d/%%s HTTP/1.1\r\nContent-Length: %%d\r\n\r\n" % PORT
    answer = b"HTTP/1.1 204 Done\r\nConnection: close\r\n\r\n"
    faults.inject(lab, "pause", paused)
    with dial(lab) as impatient:
        impatient.sendall(request % (b"given-up", size) + bytes(size))
        time.sleep(1)
    with dial(lab) as patient:
        patient.sendall(request % (b"awaited", 0))
        patient.shutdown(socket.SHUT_WR)
        faults.inject(lab, "resume", paused)
        lines = []
        with suppress(TimeoutError):
            while True:
                with server.accept()[0] as site, suppress(ConnectionError):
                    site.settimeout(60)
                    lines.append(read_all(site).split(b"\r\n")[0])
                    site.sendall(answer)
                    server.settimeout(3)
        assert lines == [b"POST /awaited HTTP/1.1"]
        assert read_all(patient) == answer


def test_nor_is_one_whose_forwarder_needs_several_bytes_to_learn_that(lab, server) -> None:
    """As `ssh -L` does: one byte draws the program's reset, and the next one meets it. A program
    that closes within half a second wants no answer. So this one waits, and then takes enough bytes
    to outlast that time even with a client that cannot see how long the request has waited.
    The kernel resets the fifth, since this test might not run in time to."""
    with dial(lab) as forwarder:
        lab.output("client0", ["nft", "-f", "-"], """table ip forwarder { chain input {
            type filter hook input priority 0
            iif lo tcp dport %d tcp flags psh numgen inc mod 99 >= 4 reject with tcp reset
        }; }""" % forwarder.getsockname()[1])
        faults.inject(lab, "pause", "client0")
        forwarder.sendall(b"DELETE http://blocked.example:%d/ HTTP/1.1\r\n\r\n" % PORT)
        forwarder.shutdown(socket.SHUT_WR)
        time.sleep(1)
        faults.inject(lab, "resume", "client0")
        try:
            with server.accept()[0] as site, pytest.raises(ConnectionError):
                site.settimeout(60)
                site.recv(1)
        finally:
            lab.output("client0", "nft delete table ip forwarder".split())
        assert forwarder.recv(9) == b"HTTP"


def test_a_site_that_sends_on_is_reset_once_its_program_has_gone(lab: Lab) -> None:
    with forwarded(lab, "HEAD {} HTTP/1.1\r\n\r\n") as (program, site):
        site.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
        assert program.recv(999).startswith(b"HTTP/1.1 200 ")
        program.close()
        assert read_all(site) == b""
        with pytest.raises(ConnectionError):
            for _ in range(600):
                site.sendall(b"more")
                time.sleep(0.1)


def test_a_cut_upload_is_an_error_though_its_site_has_answered_early(lab: Lab) -> None:
    with forwarded(lab, "PUT {} HTTP/1.1\r\nContent-Length: 500000\r\n\r\n") as (program, site):
        program.sendall(bytes(500_000))
        program.shutdown(socket.SHUT_WR)
        site.sendall(b"HTTP/1.1 204 Taken\r\n\r\n")
        assert program.recv(1) == b"H"
        site.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        site.close()
        with pytest.raises(ConnectionError):
            read_all(program)


def test_an_early_body_is_whole_though_its_site_resets(lab: Lab) -> None:
    with forwarded(lab, "PUT {} HTTP/1.1\r\nContent-Length: 9\r\n\r\n") as (program, site):
        site.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok")
        with read_answer(program) as answer:
            assert answer.read(2) == b"ok"
            site.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            site.close()
            with pytest.raises(ConnectionError):
                answer.read()


def test_an_upload_with_malformed_chunks_fails_at_both_ends(lab: Lab) -> None:
    with forwarded(lab, "PUT {} HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n") as ends:
        ends[0].sendall(b"five\r\n")
        for end in ends:
            with pytest.raises(ConnectionResetError):
                read_all(end)


@pytest.mark.skipif(fleet.CLIENT.name != "refract-client", reason="it cannot see a program read")
def test_a_greeting_waits_until_the_reply_to_connect_has_been_read(lab, server) -> None:
    with dial(lab) as program:
        program.sendall(b"CONNECT blocked.example:%d HTTP/1.1\r\n\r\n" % PORT)
        with server.accept()[0] as site:
            site.sendall(b"hello")
            program.recv(1, socket.MSG_PEEK)
            time.sleep(1)
            assert program.recv(4096).endswith(b"\r\n\r\n")
            assert program.recv(4096) == b"hello"


@contextmanager
def as_tors_transport(lab: Lab, state: Path, *settings: str) -> Iterator[None]:
    held_open = state / "input"
    os.mkfifo(held_open)
    lab.spawn("client0", state.name, [
        "sh", "-c", 'exec "$@" <>"$0"', held_open, "env", "TOR_PT_MANAGED_TRANSPORT_VER=1",
        "TOR_PT_CLIENT_TRANSPORTS=refract", "TOR_PT_EXIT_ON_STDIN_CLOSE=1",
        f"TOR_PT_STATE_LOCATION={state}", *settings, *fleet.client(lab)])
    try:
        lab.wait_for("client0", state.name, lambda: re.search(
            "connected|no network", lab.log("client0", state.name).read_text()))
        yield
    finally:
        lab.stop("client0", state.name, signal.SIGKILL)


def test_no_flow_leaves_from_another_address_than_tors(lab: Lab, tmp_path: Path) -> None:
    with as_tors_transport(lab, tmp_path, "TOR_PT_OUTBOUND_BIND_ADDRESS_V6=[::1]"):
        assert "connected" not in lab.log("client0", tmp_path.name).read_text()


def test_tors_transport_stops_though_its_input_is_open(lab: Lab, tmp_path: Path) -> None:
    bound = f"TOR_PT_OUTBOUND_BIND_ADDRESS_V4={lab.plan.clients[0].ipv4}"
    with as_tors_transport(lab, tmp_path, bound):
        assert "connected" in lab.log("client0", tmp_path.name).read_text()
        os.kill(lab.pid("client0", tmp_path.name), signal.SIGTERM)
        wait_until(lambda: lab.pid("client0", tmp_path.name) is None, "the client's end", 60)


@pytest.mark.skipif(fleet.CLIENT.name == "under-wine", reason="its server has other mounts")
def test_a_full_disk_stops_neither_a_start_nor_the_days_count(lab: Lab, tmp_path: Path) -> None:
    disk, pinned = tmp_path / "disk", tmp_path / "given.bundle"
    disk.mkdir()
    pinned.write_text(fleet.bundle_file(lab).read_text())
    lab.output("operator", [BIN / "refractctl", "--fleet", fleet.fleet_file(lab), "bundle",
                            "--days", "300"])
    assert pinned.read_text() != fleet.bundle_file(lab).read_text()
    fill = 'mount -t tmpfs -o size=4m none $0; cp $0/../given.bundle $0; echo 0 0 >$0/spent; ' \
        'head -c 5m /dev/zero >$0/rest; exec "$@"'
    lab.spawn("client0", "full", ["unshare", "--mount", "sh", "-c", fill, disk, *fleet.client(lab),
                                  "--state", disk, "--listen", "127.0.0.1:1087"])
    lab.wait_for("client0", "full", lambda: lab.listening("client0", 1087))
    spent = Path(f"/proc/{lab.pid('client0', 'full')}/root{disk}/spent")
    lab.wait_for("client0", "full", lambda: int(spent.read_text().split()[1]) > 0)
    lab.stop("client0", "full")


def test_a_phone_needs_the_password(lab: Lab, tmp_path: Path) -> None:
    (tmp_path / "password").write_text("\ufeffopen sesame\r\n")
    lab.spawn("client0", "shared", [
        *fleet.client(lab), "--state", tmp_path / "state",
        "--listen", "0.0.0.0:1082", "--password-file", tmp_path / "password"])
    lab.wait_for("client0", "shared", lambda: lab.listening("client0", 1082))
    for scheme in ("socks5h", "http"):
        for user, works in (("me:open%20sesame@", True), ("me:wrong@", False), ("", False)):
            proxy = f"{scheme}://{user}{lab.plan.clients[0].ipv4}:1082"
            done = lab.run("client0", ["curl", "-fsS", "-x", proxy, "https://blocked.example/"],
                           capture_output=True, timeout=60)
            assert (done.returncode == 0) == works, (proxy, done.stderr)
    lab.stop("client0", "shared")


def test_programs_beyond_the_descriptors_wait(lab: Lab, server: socket.socket,
                                              tmp_path: Path) -> None:
    lab.spawn("client0", "tight", ["prlimit", "--nofile=128", *fleet.client(lab),
                                   "--state", tmp_path, "--listen", "127.0.0.1:1083"])
    lab.wait_for("client0", "tight", lambda: lab.listening("client0", 1083))
    with lab.inside("client0"):
        apps = [socket.create_connection(("127.0.0.1", 1083), timeout=60) for _ in range(150)]
    for app in apps:
        app.sendall(f"CONNECT blocked.example:{PORT} HTTP/1.1\r\n\r\n".encode())
        app.shutdown(socket.SHUT_WR)
    for _ in apps:
        with server.accept()[0] as far:
            far.sendall(b"served")
    for app in apps:
        with app:
            assert read_all(app).endswith(b"served")
    lab.stop("client0", "tight")
    assert "no network" not in lab.log("client0", "tight").read_text()


def test_a_terminal_is_asked_about_the_first_publisher(lab: Lab, tmp_path: Path) -> None:
    def run(answer: bytes) -> str:
        ours, theirs = pty.openpty()
        os.write(ours, answer)
        lab.run("client0", ["setsid", "-wc", fleet.CLIENT, fleet.bundle_file(lab),
                            "--state", tmp_path], stdin=theirs, stderr=theirs, timeout=30)
        os.close(theirs)
        said = b""
        with suppress(OSError), open(ours, "rb", 0) as terminal:
            while part := terminal.read(4096):
                said += part
        return said.decode()

    assert "not confirmed" in run(b"\n") and not list(tmp_path.iterdir())
    # The lab's own client has the port, so these get as far as listening.
    assert re.search("Is it the same.*already in use", run(b"Yes\n"), re.S)
    assert "Is it the same" not in run(b"")


def test_a_reset_during_the_handshake_opens_no_stream(lab: Lab, server: socket.socket) -> None:
    faults.inject(lab, "pause", "client0")
    with dial(lab) as app:
        app.sendall(b"\5\1\0\5\1\0\3\17blocked.example" + PORT.to_bytes(2) + b"cut")
        app.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    faults.inject(lab, "resume", "client0")
    with socks(lab, "blocked.example", PORT, early=b"new")[0], server.accept()[0] as far:
        assert far.recv(3, socket.MSG_WAITALL) == b"new"


@pytest.mark.parametrize("first", ["application", "destination"])
def test_either_end_may_half_close_first(lab: Lab, server: socket.socket, first: str) -> None:
    app, code = socks(lab, "blocked.example", PORT, early=b"early ")
    far = server.accept()[0]
    far.settimeout(60)
    assert (code, b"".join(far.recv(1) for _ in range(6))) == (0, b"early ")
    ends = [app, far] if first == "application" else [far, app]
    with app, far, ThreadPoolExecutor() as pool:
        for writer, reader in (ends, reversed(ends)):
            heard = pool.submit(read_all, reader)
            writer.sendall(b"word" * 50_000)
            writer.shutdown(socket.SHUT_WR)
            assert heard.result() == b"word" * 50_000


@pytest.mark.parametrize("host, port, code", [
    ("blocked.example", PORT + 1, 5), ("blocked.example", 25, 2), ("127.0.0.1", PORT, 2),
    ("bad name", 443, 1),
])
def test_a_refusal_has_its_socks_code(lab: Lab, host: str, port: int, code: int) -> None:
    app, answer = socks(lab, host, port)
    with app:
        assert (answer, read_all(app)) == (code, b"")


def test_rubbish_gets_an_answer_and_a_line_in_the_log(lab: Lab) -> None:
    with dial(lab) as app:
        app.sendall(b"GET ftp://blocked.example/ HTTP/1.1\r\n\r\n")
        assert read_all(app).startswith(b"HTTP/1.1 501")
    log = lab.log("client0", station.JOB).read_text()
    assert "only CONNECT" in log and "blocked.example" not in log


def test_a_killed_client_is_a_reset_and_no_end(lab: Lab, server: socket.socket) -> None:
    app, _ = socks(lab, "blocked.example", PORT)
    # Wine never closes a socket whose program is killed in the middle of sending on it. A greeting
    # on another connection shows that the reply's call has returned.
    with dial(lab) as other:
        other.sendall(b"\5\1\0")
        assert other.recv(1) == b"\5"
        faults.restart(lab, lab.plan.clients[0])
    with app, pytest.raises(ConnectionResetError):
        app.recv(1)


def test_bad_arguments_name_their_cause(lab: Lab, tmp_path: Path) -> None:
    good = fleet.bundle_file(lab)
    text = good.read_text().strip()
    (tmp_path / "cut").write_text(text[:len(text) // 2])
    (tmp_path / "untidy").write_text(f"\ufeff {text} \r\n")
    publisher = re.findall(r"publisher (\S+)", lab.log("client0", station.JOB).read_text())[0]
    cases: dict[tuple[object, ...], str] = {
        (tmp_path / "none",): "No such file",
        (tmp_path / "cut",): "cut off",
        (good, "--listen", "0.0.0.0:1081"): "give the proxy a password",
        (good, "--listen", "1081"): "an address and a port",
        (good, "--password-file", os.devnull): "8 to 255 characters",
        (good, "--publisher", "0" * 32): "another publisher",
        (good, "--publisher", publisher[:9]): "32 hexadecimal digits",
        # The lab's own client has the port, so these get as far as listening.
        (good, "--publisher", publisher.upper().replace("-", " ")): "Address already in use",
        (tmp_path / "untidy",): "Address already in use",
    }
    for words, cause in cases.items():
        done = lab.run("client0", [fleet.CLIENT, *words, "--state", tmp_path / "state"],
                       capture_output=True, text=True, timeout=30)
        assert done.returncode == 1 and cause in done.stderr, done.stderr


def test_a_bundle_may_be_pasted(lab: Lab, tmp_path: Path) -> None:
    program, bundle, *publisher = fleet.client(lab)
    text = Path(str(bundle)).read_text().strip()
    # The lab's own client has the port, so the whole one gets as far as listening.
    for pasted, cause in ((text[20:], "a bundle starts with"), (text, "Address already in use")):
        done = lab.run("client0", [program, pasted, *publisher, "--state", tmp_path],
                       capture_output=True, text=True, timeout=30)
        assert done.returncode == 1 and cause in done.stderr, done.stderr


BROWSER_SETTINGS = (ROOT / "packaging/browser-settings.txt").read_text().replace("$PORT", "1080")
LEAKY_PAGE = """<link rel="dns-prefetch" href="//site1.blocked.example"><script>
const peer = new RTCPeerConnection({iceServers: [{urls: "stun:ORIGIN:8478"}]});
peer.createDataChannel("");
peer.setLocalDescription().then(async () => {
  const other = new RTCPeerConnection();
  await other.setRemoteDescription(peer.localDescription);
  await other.setLocalDescription();
  await peer.setRemoteDescription(other.localDescription);
  await peer.addIceCandidate({sdpMid: "0", candidate:
    "candidate:1 1 udp 2122260223 0b1f6c52-7d3e-4a89-9c44-5e21d7a3f680.local 8479 typ host"});
});
new WebTransport("https://ORIGIN:8443/").ready.catch(() => {});
</script><script src="https://blocked.example/bytes/200000/slow"></script>
<iframe src="https://blocked.example/many/3"></iframe>"""


def test_the_documented_browser_set_up_leaks_nothing(lab: Lab, tmp_path: Path) -> None:
    """Counts every packet toward the origin, which also serves its names, and every datagram."""
    documented = re.findall(r"^--.*", BROWSER_SETTINGS, re.M)
    page = tmp_path / "page.html"
    page.write_text(LEAKY_PAGE.replace("ORIGIN", lab.plan.origin.ipv4))
    lab.output("client0", ["nft", "-f", "-"], """table inet watch { counter datagrams { }
        chain out { type filter hook output priority 0
                    oif eth0 meta l4proto udp counter name datagrams; }; }""")

    def count() -> int:
        own = lab.output("client0", "nft list counter inet watch datagrams".split())
        return censor.blocked_packets(lab) + int(re.findall(r"packets (\d+)", own)[0])

    def leaked(flags: list[str]) -> int:
        before = count()
        lab.run("client0", [
            "chromium", "--headless", "--no-sandbox", "--disable-gpu", "--no-first-run",
            "--disable-background-networking", "--disable-component-update",
            f"--user-data-dir={tmp_path / str(len(flags))}", "--ignore-certificate-errors", *flags,
            "--dump-dom", page.as_uri(),
        ], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, timeout=120, check=True)
        return count() - before

    assert leaked(documented[:1]) > 0, "with the proxy setting alone the page does leak"
    assert leaked(documented) == 0


def test_the_documented_firefox_set_up_leaks_nothing(lab: Lab, tmp_path: Path) -> None:
    documented = re.findall(r"^user_pref\(.*", BROWSER_SETTINGS, re.M)
    page = tmp_path / "page.html"
    page.write_text(LEAKY_PAGE.replace("ORIGIN", lab.plan.origin.ipv4).replace(
        "https://blocked.example/bytes/200000/slow", f"http://blocked.example:{PORT + 3}/page.js"))
    (tmp_path / "page.js").touch()
    # It looks up the computer's own name, which a stock system has in this file.
    with (network.ETC / lab.namespace("client0") / "hosts").open("a") as hosts:
        hosts.write(f"127.0.1.1 {socket.gethostname()}\n")
    lab.spawn("origin", "site", [sys.executable, "-m", "http.server", "-d", tmp_path, PORT + 3])

    def leaks_after(settings: list[str], patience: float) -> float:
        profile = tmp_path / str(len(settings))
        profile.mkdir()
        (profile / "user.js").write_text("\n".join(settings))
        before, log = censor.blocked_packets(lab), lab.log("origin", "site")
        log.write_text("")
        lab.spawn("client0", "firefox", ["firefox-esr", "--headless", "--no-remote", "--profile",
                                         profile, page.as_uri()], {"HOME": str(profile)})
        lab.wait_for("client0", "firefox", lambda: "GET /page.js" in log.read_text(), 120)
        # Its own requests fail meanwhile, and it is then that it goes around the proxy.
        began = time.monotonic()
        while time.monotonic() < began + patience and censor.blocked_packets(lab) == before:
            time.sleep(0.2)
        took = time.monotonic() - began
        lab.stop("client0", "firefox")
        return took if censor.blocked_packets(lab) > before else math.inf

    dialog = [line for line in documented if re.search("proxy.(type|socks)|peerconn", line)]
    # The control shows how long a leak takes on this machine.
    control = leaks_after(dialog, 120)
    assert control < math.inf, "with the settings of its dialog alone it does leak"
    assert leaks_after(documented, 8 + 2 * control) == math.inf
    lab.stop("origin", "site")
