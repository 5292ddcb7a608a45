"""How streams end: through the proxy as over a direct connection, and however the client stops."""

import fcntl
import os
import random
import re
import select
import signal
import socket
import struct
import termios
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from pathlib import Path

import pytest

from lab import fleet, session, station
from lab.plan import Options
from lab.runtime import BIN, LabError, wait_until

PORT = 8000
# Of a second client, which has a `--direct` rule for its own machine.
DIRECT_PROXY = 1089
# Leads there too, but the client cannot see the program's socket, as if it were on another machine.
HIDING_PROXY = 1087
HIDE = f"""table ip hide {{ chain output {{ type nat hook output priority -100
    tcp dport {HIDING_PROXY} redirect to :{DIRECT_PROXY}
}}; }}"""
PATIENCE = 120
SO_SNDBUFFORCE = 32
SIGNALS = [signal.SIGINT, signal.SIGTERM, signal.SIGHUP, signal.SIGQUIT, signal.SIGKILL]


@pytest.fixture(scope="module")
def lab(tmp_path_factory):
    with session.running("ends", Options(taps=1, relays=1, clients=1)) as running:
        with running.inside("client0"):
            # A closed program's socket is forgotten after this many seconds, in place of 60.
            Path("/proc/sys/net/ipv4/tcp_fin_timeout").write_text("2")
        running.output("client0", ["nft", "-f", "-"], HIDE)
        running.spawn("client0", "direct", [
            *fleet.client(running), "--state", tmp_path_factory.mktemp("state"),
            "--listen", f"127.0.0.1:{DIRECT_PROXY - 1}", "--direct", "127.0.0.1"])
        running.wait_for("client0", "direct", lambda: running.listening("client0", DIRECT_PROXY))
        yield running


def connect(lab, proxy_port=station.PROXY_PORT, client="client0"):
    """A program's socket and its destination's. With no proxy, they are joined directly."""
    host, name = ("client0", b"\x09127.0.0.1") if proxy_port in (DIRECT_PROXY, HIDING_PROXY) \
        else ("origin", b"\17blocked.example")
    with lab.inside(host):
        listener = socket.create_server(("", PORT))
    with listener:
        listener.settimeout(PATIENCE)
        if proxy_port is None:
            with lab.inside("abroad"):
                program = socket.create_connection((lab.plan.origin.ipv4, PORT), PATIENCE)
        else:
            with lab.inside(client):
                program = socket.create_connection(("127.0.0.1", proxy_port), PATIENCE)
            program.sendall(b"\5\1\0\5\1\0\3" + name + PORT.to_bytes(2))
            assert b"".join(program.recv(1) for _ in range(12))[3] == 0
        destination = listener.accept()[0]
    destination.settimeout(PATIENCE)
    return program, destination


def read(link, most=float("inf"), pause=0):
    """The bytes, and what stopped them."""
    data = bytearray()
    try:
        while len(data) < most:
            if not (more := link.recv(min(most - len(data), 30_000))):
                return bytes(data), "end"
            data += more
            time.sleep(pause)
    except ConnectionError:
        return bytes(data), "error"
    return bytes(data), "enough"


def await_acknowledgement(link):
    deadline = time.monotonic() + PATIENCE
    while struct.unpack("i", fcntl.ioctl(link, termios.TIOCOUTQ, bytes(4)))[0]:
        assert time.monotonic() < deadline
        time.sleep(0.01)


def waiting_in_client(lab, program):
    """Whether the client leaves bytes of that program unread for two seconds."""
    for _ in range(20):
        line = lab.output("client0", ["ss", "-Htn", "dport", "=", str(program.getsockname()[1])])
        if line.split()[1] == "0":
            return False
        time.sleep(0.1)
    return True


def flood(link):
    with suppress(ConnectionError):
        while True:
            link.sendall(bytes(100_000))
    return "error"


def await_error(link):
    deadline = time.monotonic() + PATIENCE
    while time.monotonic() < deadline:
        if link.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR):
            return "error"
        time.sleep(0.1)
    return "silence"


def reset(link):
    link.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    link.close()


@dataclass
class Story:
    """The leaver ends the stream once its TCP has seen all its bytes acknowledged, so a direct
    connection is sure to deliver them. The stayer has words of its own, and then reads."""

    seed: int
    program_leaves: bool
    leaves_by: str
    stayer_speaks: str
    stayer_reads: str

    @staticmethod
    def draw(seed):
        dice = random.Random(seed)
        leaves_by = dice.choice(["half-close", "close", "reset", "close with unread input"])
        clean = leaves_by in ("half-close", "close")
        speaks = ["first"] + ["and half-closes"] * (leaves_by != "close with unread input") \
            + ["last"] * (leaves_by == "half-close")
        reads = ["at once", "slowly", "after a stall"] + ["never"] * (not clean)
        return Story(seed, dice.random() < 0.5, leaves_by, dice.choice(speaks), dice.choice(reads))

    def words(self):
        dice = random.Random(self.seed)
        return dice.randbytes(dice.choice([0, 700, 300_000, 600_000])), \
            dice.randbytes(dice.randint(1, 9000))

    def leave(self, link):
        mine, theirs = self.words()
        heard = None
        if self.leaves_by == "close with unread input":
            link.recv(1, socket.MSG_PEEK)
        elif self.stayer_speaks != "last":
            heard = read(link, len(theirs) + (self.stayer_speaks == "and half-closes"))
        if self.stayer_reads == "never":
            link.settimeout(3)
            with suppress(TimeoutError):
                link.sendall(bytes(20_000_000))
        else:
            link.sendall(mine)
            await_acknowledgement(link)
        if self.leaves_by == "half-close":
            link.shutdown(socket.SHUT_WR)
            heard = heard, read(link)
        reset(link) if self.leaves_by == "reset" else link.close()
        return heard

    def stay(self, link):
        words = self.words()[1]
        with link:
            if self.stayer_speaks != "last":
                link.sendall(words)
            if self.stayer_speaks == "and half-closes":
                link.shutdown(socket.SHUT_WR)
            if self.stayer_reads == "never" and self.stayer_speaks == "first":
                return flood(link)
            if self.stayer_reads == "never":
                # Nobody can tell it from a paused reader, so its error waits behind its bytes.
                time.sleep(35)
                return read(link)[1]
            if self.stayer_reads == "after a stall":
                time.sleep(35)
            heard = read(link, pause=0.2 * (self.stayer_reads == "slowly"))
            if self.stayer_speaks == "last":
                link.sendall(words)
            return heard


@pytest.fixture(scope="module")
def stopped(lab, tmp_path_factory):
    """For each signal, both ends of a download whose client it stopped."""
    ends = {}
    for port, how in enumerate(SIGNALS, 1091):
        lab.spawn("client0", how.name, [
            "prlimit", "--core=0", *fleet.client(lab), "--state", tmp_path_factory.mktemp("state"),
            "--listen", f"127.0.0.1:{port}"])
        lab.wait_for("client0", how.name, lambda: lab.listening("client0", port))
        program, destination = ends[how] = connect(lab, port)
        destination.sendall(b"the start")
        assert read(program, 3) == (b"the", "enough")
        if how not in (signal.SIGQUIT, signal.SIGKILL):
            # Tor and refract-device each add a signal of their own.
            os.kill(lab.pid("client0", how.name), signal.SIGINT)
        lab.stop("client0", how.name, how)
    yield ends
    for pair in ends.values():
        for link in pair:
            link.close()


@pytest.mark.parametrize("how", SIGNALS, ids=lambda how: how.name)
def test_a_stopped_client_is_an_error_for_the_program(stopped, how):
    assert read(stopped[how][0])[1] == "error"


@pytest.mark.parametrize("port", [80, 443])
def test_a_web_site_that_cannot_be_reached_is_no_success(lab, port):
    with lab.inside("client0"):
        program = socket.create_connection(("127.0.0.1", station.PROXY_PORT), PATIENCE)
    with program:
        program.sendall(b"CONNECT nowhere.invalid:%d HTTP/1.1\r\n\r\n" % port)
        assert read(program)[0].startswith(b"HTTP/1.1 502 ")


@pytest.mark.parametrize("site, status", [(b"blocked.example:8001", b"502"),
                                          (b"blocked.example:25", b"403"), (b"", b"400")])
def test_a_refused_upload_gets_its_status(lab, site, status):
    with lab.inside("client0"):
        program = socket.create_connection(("127.0.0.1", station.PROXY_PORT), PATIENCE)
    with program:
        program.sendall(b"PUT http://%s/ HTTP/1.1\r\nContent-Length: 40000000\r\n\r\n" % site
                        + bytes(40_000_000))
        answer, ending = read(program)
    assert (answer.split()[1], ending) == (status, "end")


def in_brief(seen):
    if isinstance(seen, (list, tuple)):
        return [in_brief(part) for part in seen]
    return f"{len(seen)} bytes" if isinstance(seen, bytes) else seen


def test_random_streams_end_as_they_do_directly(lab):
    stories = [Story.draw(seed) for seed in range(48)]
    ways = (None, station.PROXY_PORT, DIRECT_PROXY)
    links = [(story, connect(lab, port)) for story in stories for port in ways]
    with ThreadPoolExecutor(2 * len(links)) as pool:
        plays = [(pool.submit(story.leave, ends[not story.program_leaves]),
                  pool.submit(story.stay, ends[story.program_leaves])) for story, ends in links]
    seen = [[end.exception() or end.result() for end in play] for play in plays]
    plain = seen[::len(ways)]
    assert [(story, ways[way], in_brief(expected), in_brief(got)) for way in (1, 2)
            for story, expected, got in zip(stories, plain, seen[way::len(ways)])
            if got != expected] == []
    for story, (_, heard) in zip(stories, plain):
        assert heard == "error" or heard[0] == story.words()[0], "the direct one is a sound judge"


def fill_window(lab, program, destination):
    """Sends small pieces until one waits behind the program's shut window. Returns their sum."""
    clients_end = ["ss", "-Htni", "dport", "=", program.getsockname()[1]]
    # Or the kernel would widen it for each.
    program.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 << 10)
    sent = 0

    def has_arrived():
        return struct.unpack("i", fcntl.ioctl(program, termios.FIONREAD, bytes(4)))[0] == sent

    while has_arrived():
        destination.sendall(bytes(500))
        sent += 500
        wait_until(lambda: has_arrived() or "backoff" in lab.output("client0", clients_end),
                   "a piece", PATIENCE)
    return sent


@pytest.mark.skipif([*map(int, re.findall(r"\d+", os.uname().release)[:2])] < [6, 2],
                    reason="the relay cannot read its window")
@pytest.mark.skipif(fleet.CLIENT.name != "refract-client", reason="the same rule runs everywhere")
def test_a_slow_readers_writes_fail_once_its_site_has_broken_off(lab):
    program, destination = connect(lab)
    with program, destination:
        destination.setblocking(False)
        queues = ["ss", "-Htn", "dport", "=", str(program.getsockname()[1])]
        before = None
        # Until every buffer on the way is full.
        while before != (before := lab.output("client0", queues)):
            while select.select([], [destination], [], 5)[1]:
                destination.send(bytes(100_000))
        reset(destination)
        # It reads far less than the proxy holds, and would hear nothing before the end of that.
        with pytest.raises(ConnectionError):
            for _ in range(PATIENCE * 10):
                assert program.recv(500)
                program.sendall(b"next\n")
                time.sleep(0.1)


@pytest.mark.skipif(fleet.CLIENT.name != "under-wine", reason="Linux counts those bytes exactly")
@pytest.mark.xfail(reason="bug 825", strict=True, raises=AssertionError)
def test_a_paused_program_gets_the_last_bytes_before_a_reset(lab):
    program, destination = connect(lab, DIRECT_PROXY)
    with program:
        sent = fill_window(lab, program, destination)
        await_acknowledgement(destination)
        reset(destination)
        # The program pauses until the reset has come, if that does not wait for it.
        await_error(program)
        assert len(read(program)[0]) == sent


@pytest.mark.skipif(fleet.CLIENT.name != "under-wine", reason="Linux holds no reset back")
def test_a_reset_is_held_back_only_for_bytes_that_have_just_arrived(lab):
    """Or a program could write and close meanwhile, and lose its bytes with no error."""
    (busy, its_site), (idle, other_site) = connect(lab, DIRECT_PROXY), connect(lab, DIRECT_PROXY)
    time.sleep(5)
    its_site.sendall(b"last")
    assert read(busy, 4)[1] == "enough"
    reset(its_site)
    time.sleep(0.2)
    reset(other_site)
    with busy, idle:
        assert idle in select.select([busy, idle], [], [], PATIENCE)[0]


@pytest.mark.xfail(fleet.CLIENT.name == "under-wine", reason="bug 1781", strict=True,
                   raises=pytest.fail.Exception)
def test_a_write_fails_after_a_reset_just_behind_bytes(lab):
    program, destination = connect(lab, DIRECT_PROXY)
    with program:
        destination.sendall(b"last")
        assert read(program, 4)[1] == "enough"
        reset(destination)
        # Windows holds the reset for 3 s.
        select.select([program], [], [], 1 if fleet.CLIENT.name == "under-wine" else PATIENCE)
        with pytest.raises(ConnectionError):
            program.sendall(b"lost")


@pytest.mark.skipif(fleet.CLIENT.name != "under-wine", reason="a reset hides no FIN on Linux")
def test_a_close_stays_clean_while_its_last_bytes_wait_in_the_client(lab):
    program, destination = connect(lab, DIRECT_PROXY)
    sent = 0
    with program:
        while not waiting_in_client(lab, program):
            program.sendall(bytes(20_000))
            sent += 20_000
            await_acknowledgement(program)
    # Longer than the client would wait before a probe.
    time.sleep(65)
    with destination:
        assert in_brief(read(destination)) == [f"{sent} bytes", "end"]


def is_held(lab, host, link):
    """Whether a process on that host has the other end of the link."""
    return "users:" in lab.output(host, [
        "ss", "-Htnp", f"sport = {link.getpeername()[1]} and dport = {link.getsockname()[1]}"])


@pytest.mark.parametrize("proxy_port, exit_host", [(station.PROXY_PORT, "relay0"),
                                                   (DIRECT_PROXY, "client0")])
def test_a_stream_goes_with_its_program_and_leaves_its_destination_no_error(lab, proxy_port,
                                                                            exit_host):
    """On an error netcat drops what it has yet to read, and on Windows any program loses that."""
    program, destination = connect(lab, proxy_port)
    with program:
        program.sendall(b"request")
        assert read(destination, 3) == (b"req", "enough")
        assert is_held(lab, exit_host, destination)
    with destination:
        wait_until(lambda: not is_held(lab, exit_host, destination), "the stream's end", PATIENCE)
        assert destination.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR) == 0
        assert read(destination) == (b"uest", "end")
        destination.sendall(b"too late")
        assert await_error(destination) == "error"


@pytest.mark.parametrize("proxy_port", [station.PROXY_PORT, DIRECT_PROXY])
def test_a_stream_goes_with_its_destination_and_leaves_its_program_no_error(lab, proxy_port):
    program, destination = connect(lab, proxy_port)
    with program:
        program.sendall(b"request")
        assert read(destination, 7) == (b"request", "enough")
        destination.sendall(b"answer")
        destination.shutdown(socket.SHUT_WR)
        fin = select.poll()
        fin.register(program, select.POLLRDHUP)
        assert fin.poll(PATIENCE * 1000) and is_held(lab, "client0", program)
        # As its kernel would answer a keep-alive, a minute after a close.
        reset(destination)
        wait_until(lambda: not is_held(lab, "client0", program), "the stream's end", PATIENCE)
        assert program.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR) == 0
        assert read(program) == (b"answer", "end")
        program.sendall(b"too late")
        assert await_error(program) == "error"


@pytest.fixture
def known_buffers(lab):
    """The client can pass on so little that its kernel's own tuning makes no room for an upload."""
    with lab.inside("client0"), ExitStack() as stack:
        for name, most in (("tcp_wmem", 64 << 10), ("tcp_rmem", 32 << 20)):
            setting = Path("/proc/sys/net/ipv4", name)
            before = setting.read_text()
            setting.write_text(f"{before.rsplit(maxsplit=1)[0]} {most}")
            stack.callback(setting.write_text, before)
        yield


@pytest.mark.xfail(fleet.CLIENT.name in ("under-wine", "under-qemu"), strict=True,
                   raises=LabError, reason="bug 1881: there the client sees no program's socket")
@pytest.mark.parametrize("proxy_port, megabytes", [(DIRECT_PROXY, 12), *(
    pytest.param(*case, marks=pytest.mark.xfail(strict=True, raises=LabError, reason="bug 1881"))
    for case in ((HIDING_PROXY, 12), (DIRECT_PROXY, 50)))])
def test_a_closed_programs_bytes_are_not_left_in_its_socket(lab, known_buffers, proxy_port,
                                                            megabytes):
    """Linux would abort that after five minutes. No receive buffer can hold 50 MB."""
    program, destination = connect(lab, proxy_port)
    words = random.Random(1703).randbytes(megabytes * 1_000_000)
    orphan = ["ss", "-Htn", "state", "fin-wait-1",
              f"sport = {program.getsockname()[1]} and dport = {proxy_port}"]
    with program:
        program.setsockopt(socket.SOL_SOCKET, SO_SNDBUFFORCE, len(words))
        program.sendall(words)
    with destination:
        lab.wait_for("client0", "direct", lambda: not lab.output("client0", orphan), 15)
        received, end = read(destination)
        assert (received == words, end) == (True, "end")


def reaches_a_closed_port(lab):
    with lab.inside("client0"):
        program = socket.create_connection(("127.0.0.1", station.PROXY_PORT), PATIENCE)
    with program:
        program.sendall(b"\5\1\0\5\1\0\3\17blocked.example" + PORT.to_bytes(2))
        return read(program, 12)[0][3] == 5


def ask_until_shed(lab, destinations):
    deadline = time.monotonic() + PATIENCE
    while len(select.select(destinations, [], [], 0)[0]) < len(destinations):
        assert time.monotonic() < deadline
        reaches_a_closed_port(lab)
        time.sleep(0.5)


def test_a_stopped_client_is_an_error_for_the_destination_once_it_is_known_or_shed(lab, stopped):
    destinations = [destination for _, destination in stopped.values()]
    killed = [stopped[how][1] for how in (signal.SIGQUIT, signal.SIGKILL)]
    assert select.select(destinations, [], [], PATIENCE)[0], "no client has said farewell"
    assert select.select(killed, [], [], 0)[0] == [], "it may only be cut off"
    with ExitStack() as stack:
        # One more fits into nine tenths of a megabyte, but not beside any absent user's stream.
        for _ in range(12):
            program, destination = map(stack.enter_context, connect(lab))
        limit = [BIN / "refractctl", "--fleet", fleet.fleet_file(lab), "set", "relay0",
                 "max_megabytes"]
        lab.output("operator", [*limit, 1])
        stack.callback(lab.output, "operator", [*limit, 8192])
        ask_until_shed(lab, killed)
        assert [read(each) for each in destinations] == [(b"", "error")] * len(SIGNALS)
        program.sendall(b"here")
        assert read(destination, 4) == (b"here", "enough")
