"""Sites that `--direct` keeps out of the tunnel. test_stream_ends.py has more of their endings."""

import ctypes
import fcntl
import os
import signal
import socket
import struct
import termios
import time
from contextlib import ExitStack, contextmanager, suppress

import pytest

from lab import fleet, session
from lab.plan import Options
from lab.promises.trial import judge_blocked
from lab.promises.verdict import Verdict
from lab.runtime import wait_until
from test_stream_ends import await_acknowledgement, read, reset

PROXY, DIRECT_PROXY, SITE = ("127.0.0.1", 1090), ("127.0.0.1", 1091), ("127.0.0.1", 8000)


@pytest.fixture(scope="module")
def lab():
    with session.running("direct", Options(taps=1, relays=1, clients=1)) as running:
        yield running


@pytest.fixture
def site(lab):
    with lab.inside("client0"):
        listener = socket.create_server(SITE)
    with listener:
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        listener.settimeout(60)
        yield listener


@contextmanager
def client(lab, state, *wrapper):
    lab.spawn("client0", "direct", [
        *wrapper, *fleet.client(lab), "--state", state / "state", "--listen", "%s:%d" % PROXY,
        "--direct", "127.0.0.0/30", "--direct", "bank.example"])
    try:
        lab.wait_for("client0", "direct", lambda: lab.listening("client0", PROXY[1]))
        yield
    finally:
        lab.stop("client0", "direct", signal.SIGKILL)


def ask(lab, request=b"CONNECT 127.0.0.1:8000 HTTP/1.1", proxy=DIRECT_PROXY):
    with lab.inside("client0"):
        program = socket.create_connection(proxy, 60)
    program.sendall(request + b"\r\n\r\n")
    return program


def status(program):
    with program.makefile("rb", buffering=0) as head:
        code = int(head.readline().split()[1])
        while head.readline().strip():
            pass
    return code


def probing_time(pid, peer):
    """For how many seconds that process's socket would ask a silent peer."""
    get_descriptor, process = 438, os.pidfd_open(pid)
    try:
        for number in os.listdir(f"/proc/{pid}/fd"):
            with suppress(OSError):
                if not os.readlink(f"/proc/{pid}/fd/{number}").startswith("socket"):
                    continue
                copy = ctypes.CDLL(None).syscall(get_descriptor, process, int(number), 0)
                with socket.socket(fileno=copy) as each:
                    if each.getpeername()[:len(peer)] == peer:
                        return (each.getsockopt(socket.SOL_TCP, socket.TCP_KEEPCNT)
                                * each.getsockopt(socket.SOL_TCP, socket.TCP_KEEPINTVL))
    finally:
        os.close(process)


def test_an_early_answer_hides_no_cut_upload(lab, site, tmp_path):
    request = b"PUT http://127.0.0.1:8000/ HTTP/1.1\r\nContent-Length: 30000"
    with client(lab, tmp_path), ask(lab, request) as program, site.accept()[0] as server:
        program.sendall(bytes(30_000))
        program.shutdown(socket.SHUT_WR)
        await_acknowledgement(program)
        server.sendall(b"HTTP/1.1 204 Taken\r\n\r\n")
        assert status(program) == 204
        reset(server)
        assert read(program) == (b"", "error")


def test_a_client_that_dies_as_it_dials_is_no_clean_end_for_the_site(lab, site, tmp_path):
    lab.output("client0", ["nft", "table inet held { chain in { type filter hook input priority 0;"
                                  f" tcp dport {SITE[1]} drop; }}; }}"])
    with client(lab, tmp_path), ask(lab):
        try:
            dialling = f"ss -Htn state syn-sent dport {SITE[1]}".split()
            wait_until(lambda: lab.output("client0", dialling), "the dial")
            os.kill(lab.pid("client0", "direct"), signal.SIGSTOP)
        finally:
            lab.output("client0", ["nft", "delete table inet held"])
        server = site.accept()[0]
    with server:
        server.settimeout(60)
        assert read(server) == (b"", "error")


def test_a_paused_readers_bytes_are_not_left_to_the_kernel(lab, site, tmp_path):
    """It would give up a socket with no owner after five minutes."""
    with client(lab, tmp_path), ask(lab) as program, site.accept()[0] as server:
        assert status(program) == 200
        program.shutdown(socket.SHUT_WR)
        server.sendall(bytes(300_000))
        server.shutdown(socket.SHUT_WR)
        await_acknowledgement(server)
        time.sleep(2)
        assert struct.unpack("i", fcntl.ioctl(program, termios.FIONREAD, bytes(4)))[0] < 300_000
        assert "refract-client" in lab.output(
            "client0", ["ss", "-Htnp", "dport", "=", str(program.getsockname()[1])])
        assert read(program) == (bytes(300_000), "end")


def test_the_promise_check_sees_a_connection_that_the_censor_has_stopped(lab):
    verdict = Verdict()
    judge_blocked(lab, verdict)
    assert verdict.violations == {}
    assert lab.run("client0", ["curl", "-s", "https://blocked.example"]).returncode
    judge_blocked(lab, verdict)
    assert list(verdict.violations) == ["direct"]


def own_files(folder):
    return ["unshare", "--mount", "sh", "-ec", "for name in hosts resolv.conf; do "
            'mount --bind $0/$name /etc/$name; done; exec "$@"', folder]


def test_a_refusal_outweighs_a_later_address_that_is_unreachable(lab, tmp_path):
    (tmp_path / "hosts").write_text("127.0.0.1 bank.example\n203.0.113.77 bank.example\n")
    lab.output("client0", ["ip", "route", "replace", "unreachable", "203.0.113.77"])
    (tmp_path / "resolv.conf").write_text("")
    with client(lab, tmp_path, *own_files(tmp_path), "env", "RESOLV_MULTI=on"):
        with lab.inside("client0"):
            program = socket.create_connection(DIRECT_PROXY, 60)
        with program:
            program.sendall(b"\5\1\0\5\1\0\3\14bank.example\0\1")
            assert read(program)[0][3] == 5


def test_a_slow_address_is_not_given_up_for_a_later_one(lab, site, tmp_path):
    (tmp_path / "hosts").write_text("127.0.0.1 bank.example\n127.0.0.2 bank.example\n")
    (tmp_path / "resolv.conf").write_text("")
    lab.output("client0", ["nft", "table inet slow { chain in { type filter hook input priority 0;"
                                  f" tcp dport {SITE[1]} drop; }}; }}"])
    with client(lab, tmp_path, *own_files(tmp_path), "env", "RESOLV_MULTI=on"), \
            ask(lab, b"CONNECT bank.example:8000 HTTP/1.1") as program:
        try:
            dialling = f"ss -Htn state syn-sent dport {SITE[1]}".split()
            wait_until(lambda: "127.0.0.2:" in lab.output("client0", dialling), "the second dial")
        finally:
            lab.output("client0", ["nft", "delete table inet slow"])
        assert status(program) == 200


def test_a_silent_site_is_probed_for_longer_than_an_outage(lab, site, tmp_path):
    with client(lab, tmp_path), ask(lab) as program, site.accept()[0]:
        assert status(program) == 200
        assert probing_time(lab.pid("client0", "direct"), SITE) > 15 * 60


def test_a_silent_name_holds_up_neither_another_nor_a_stop(lab, site, tmp_path):
    (tmp_path / "hosts").write_text("127.0.0.1 bank.example\n")
    (tmp_path / "resolv.conf").write_text("nameserver 127.0.0.9\noptions timeout:30 attempts:5\n")
    with lab.inside("client0"):
        silent = socket.socket(type=socket.SOCK_DGRAM)
    silent.bind(("127.0.0.9", 53))
    silent.settimeout(60)
    with silent, client(lab, tmp_path, *own_files(tmp_path)), \
            ask(lab, b"CONNECT dead.bank.example:8000 HTTP/1.1") as waiting:
        while b"dead" not in silent.recv(512):
            pass
        with ask(lab, b"CONNECT bank.example:8000 HTTP/1.1") as other:
            assert status(other) == 200
        assert status(waiting) == 502
        os.kill(lab.pid("client0", "direct"), signal.SIGTERM)
        wait_until(lambda: lab.pid("client0", "direct") is None, "the client's end", 60)


def test_direct_connections_leave_the_flows_their_descriptors(lab, site, tmp_path):
    # One of the 51 is set aside for the other port's next connection.
    with client(lab, tmp_path, "prlimit", "--nofile=102:102"), ExitStack() as stack:
        first = stack.enter_context(ask(lab, b"CONNECT blocked.example:443 HTTP/1.1", PROXY))
        assert status(first) == 200
        codes = []
        while 502 not in codes:
            codes.append(status(stack.enter_context(ask(lab))))
        assert codes == [200] * 24 + [502], "programs have half of them, and these take two each"
        stack.close()
        for _ in range(24):
            with site.accept()[0] as server:
                server.shutdown(socket.SHUT_WR)
                assert read(server) == (b"", "end")
        with ask(lab) as later:
            assert status(later) == 200
