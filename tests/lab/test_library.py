"""The client inside C and Go programs, which are built outside the checkout as
docs/reference/library.md says. They use the packages, or the installation that REFRACT_PREFIX
names."""

import ctypes
import os
import random
import re
import select
import shutil
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import pytest

from lab import censor, faults, fleet, session, station
from lab.plan import Options
from lab.runtime import ROOT, run, wait_until
from test_stream_ends import PATIENCE, PORT, Story, connect, in_brief, read

OPTIONS = Options(taps=1, relays=1, clients=3)
PAGE = random.Random(64).randbytes(1_500_000)
REFUSED, UNREACHABLE, FORBIDDEN = "failed 7", "failed 8", "failed 9"
# As a VPN would take them. The programs' `protect` sets the mark.
ONLY_PROTECTED = """table inet vpn { chain output { type filter hook output priority 0
    tcp dport 443 tcp flags syn meta mark != 7 counter drop
}; }"""


@pytest.fixture(scope="module")
def prefix(tmp_path_factory):
    if "REFRACT_PREFIX" in os.environ:
        return Path(os.environ["REFRACT_PREFIX"])
    root = tmp_path_factory.mktemp("root")
    for package in run([ROOT / "packaging/build.sh", "client"]).split():
        run(["dpkg", "-x", ROOT / package, root])
    return root / "usr"


@pytest.fixture(scope="module")
def library(prefix):
    return next(prefix.glob("lib/**/librefract.so"))


@pytest.fixture(scope="module")
def programs(prefix, library, tmp_path_factory):
    """Between them they are linked in each way: shared and static, by pkg-config and by CMake."""
    folder = tmp_path_factory.mktemp("programs")
    shutil.copytree(Path(__file__).with_name("embedding"), folder, dirs_exist_ok=True)
    shared = prefix / "share/refract"
    subprocess.run(["bash", "-ec", f"""
        cc {shared}/example/fetch.c $(pkg-config --cflags --libs refract) -o fetch
        cmake -S {shared}/example -B example; cmake --build example
        cmake -B static; cmake --build static; mv static/steered steered-c
        cd go; go mod init steered
        go mod edit -replace refraction-relay.example/refract={shared}/go; go mod tidy
        go build -o ../fetch-go refraction-relay.example/refract/example
        go build -o ../steered-go -tags refract_static"""], cwd=folder, check=True, env={
            "PATH": os.environ["PATH"], "HOME": str(folder / "home"), "GOPROXY": "off",
            "PKG_CONFIG_PATH": str(library.with_name("pkgconfig")),
            "CMAKE_PREFIX_PATH": str(prefix)})
    return folder


@pytest.fixture(scope="module")
def lab(programs):
    with session.running("library", OPTIONS) as running:
        for client in running.plan.clients:
            running.stop(client, station.JOB)
        yield running


def arguments(lab, state):
    return [state, fleet.bundle_file(lab), fleet.client(lab)[-1]]


@contextmanager
def site(lab):
    with lab.inside("origin"):
        listener = socket.create_server(("", PORT))
    with listener:
        listener.settimeout(PATIENCE)
        yield listener


class Steered:
    def __init__(self, lab, process, folder):
        self.lab, self.process, self.folder = lab, process, folder

    def tell(self, line):
        print(line, file=self.process.stdin, flush=True)

    def hear(self):
        assert select.select([self.process.stdout], [], [], PATIENCE)[0], "no answer"
        return self.process.stdout.readline().strip()

    def ask(self, line):
        self.tell(line)
        return self.hear()

    def do(self, *lines):
        for line in lines:
            assert self.ask(line) == "ok", line

    @contextmanager
    def stream(self):
        """Its destination's end."""
        with site(self.lab) as listener:
            self.do(f"dial blocked.example {PORT}", "send hello")
            # A stream that was slow to open may have come twice, once with no byte.
            while True:
                with listener.accept()[0] as destination:
                    destination.settimeout(PATIENCE)
                    if read(destination, 5)[0] == b"hello":
                        yield destination
                        return self.do("close")

    def receive(self, most, meanwhile=lambda: None):
        self.tell(f"read {most} {self.folder}/read")
        meanwhile()
        ending = self.hear()
        return (self.folder / "read").read_bytes(), ending

    def load_page(self):
        with self.stream() as destination:
            assert self.receive(10**9, lambda: (destination.sendall(PAGE), destination.close())) \
                == (PAGE, "end")

    def states(self):
        lines = re.findall(r"state (\d+) spent (\d+)", (self.folder / "log").read_text())
        return [(int(state), int(spent)) for state, spent in lines]

    def count(self, kind):
        return len(os.listdir(f"/proc/{self.process.pid}/{kind}"))


@pytest.fixture(params=["c", "go"])
def steered(request, lab, programs, tmp_path):
    lab.output("client0", ["nft", "-f", "-"], ONLY_PROTECTED)
    # What a thread keeps of freed memory would count as in use, as would its own arena.
    command = ["env", "GLIBC_TUNABLES=glibc.malloc.tcache_count=0:glibc.malloc.arena_max=1",
               programs / f"steered-{request.param}", *arguments(lab, tmp_path / "state")]
    with (tmp_path / "log").open("w") as log, subprocess.Popen(
            lab.command("client0", command), stdin=subprocess.PIPE, stdout=subprocess.PIPE,
            stderr=log, text=True) as process:
        try:
            yield Steered(lab, process, tmp_path)
        finally:
            process.kill()
    unprotected = lab.output("client0", "nft list table inet vpn".split())
    lab.output("client0", "nft delete table inet vpn".split())
    assert "packets 0 " in unprotected
    assert censor.blocked_packets(lab) == 0


def test_the_library_offers_its_header_and_nothing_else(prefix, library):
    declared = re.findall(r"^\w.*\b(refract_\w+)\(", (prefix / "include/refract.h").read_text(),
                          re.M)
    assert sorted(re.findall(r" [^A] (\w+)", run(["nm", "-D", "--defined-only", library]))) == \
        sorted(declared)
    assert not re.search(r"spdlog| (setrlimit\w*|sigaction|signal|raise|exit|mallopt)@",
                         run(["nm", "-D", "--undefined-only", library]))


@pytest.mark.parametrize("program", ["fetch", "example/fetch"])
def test_the_c_example_loads_a_page(lab, programs, library, tmp_path, program):
    command = ["env", f"LD_LIBRARY_PATH={library.parent}", programs / program,
               *arguments(lab, tmp_path), "blocked.example", PORT, "/page"]
    with site(lab) as listener, ThreadPoolExecutor() as pool:
        fetch = pool.submit(lab.run, "client0", command, capture_output=True, timeout=PATIENCE)
        request = b"GET /page HTTP/1.0\r\nHost: blocked.example\r\n\r\n"
        for heard in iter(lambda: listener.accept()[0], None):
            with heard:
                if read(heard, len(request))[0] == request:
                    heard.sendall(PAGE)
                    break
    assert (fetch.result().returncode, fetch.result().stdout == PAGE) == (0, True)
    assert b"connected" in fetch.result().stderr


def test_the_go_example_loads_a_page_by_https(lab, programs, library, tmp_path):
    url = "https://blocked.example/bytes/1000000/a"
    direct = lab.run("abroad", ["curl", "-fsS", url], capture_output=True, check=True).stdout
    done = lab.run("client1", [
        "env", f"LD_LIBRARY_PATH={library.parent}", programs / "fetch-go",
        *arguments(lab, tmp_path), url], capture_output=True, timeout=PATIENCE)
    assert (done.returncode, done.stdout == direct) == (0, True), done.stderr


def test_a_hundred_runs_leave_nothing_behind(steered):
    def usage():
        return steered.count("fd"), steered.count("task"), int(steered.ask("heap"))

    used = {}
    for number in range(-20, 101):
        steered.do("start")
        steered.load_page() if number % 50 == 0 else steered.do("abandon blocked.example 443")
        steered.do("stop")
        used[number] = usage()
    # The first page leaves 45 KB for good, and Go's first runs fill its caches.
    for since, most in ((-20, 200_000), (0, 100 * 300)):
        descriptors, threads, heap = (now - before for now, before in zip(used[100], used[since]))
        # Go may make a few more threads at any time, and keeps them.
        assert descriptors == 0 and threads < 10 and heap - 5000 * threads < most
    states = steered.states()
    assert [state for state, _ in states].count(13) == 121
    assert (states[0], states[-1][0]) == ((0, 0), 13) and 1 in dict(states)


def test_a_dial_says_why_it_failed(steered):
    steered.do("start")
    assert [steered.ask(f"dial {where}") for where in (
        "blocked.example 8001", "nowhere.invalid 443", "blocked.example 25")] == \
        [REFUSED, UNREACHABLE, FORBIDDEN]


def swap_links(lab):
    """Gives each of two clients the other's cable and address. The old flows are lost."""
    one, other = (lab.namespace(name) for name in ("client0", "client2"))
    addresses = {each: run(["ip", "-n", each, "-4", "-br", "address", "show", "eth0"]).split()[2]
                 for each in (one, other)}
    run(["ip", "-n", one, "-b", "-"], f"link set eth0 down\nlink set eth0 netns {other} name x\n")
    run(["ip", "-n", other, "-b", "-"], f"link set eth0 netns {one}\nlink set x name eth0\n")
    for here, there in ((one, other), (other, one)):
        run(["ip", "-n", here, "-b", "-"], f"link set eth0 up\naddress add {addresses[there]} dev "
            "eth0\nroute add default dev eth0 congctl cubic\n")


def test_a_stream_outlives_a_change_of_network(lab, steered):
    steered.do("start")
    with steered.stream() as destination, ThreadPoolExecutor() as pool:
        pool.submit(destination.sendall, 3 * PAGE)
        assert steered.receive(len(PAGE)) == (PAGE, "enough")
        swap_links(lab)
        steered.do("changed", "send moved")
        assert read(destination, 5) == (b"moved", "enough")
        assert steered.receive(2 * len(PAGE)) == (2 * PAGE, "enough")
    steered.load_page()
    steered.do("stop")
    assert steered.states()[-1][1] > 4 * len(PAGE)


def test_a_stop_is_an_error_at_both_ends(steered):
    def is_told_within_the_stop():
        steered.do("start")
        with steered.stream() as destination:
            steered.do("stop")
            assert steered.receive(1) == (b"", "error")
            is_told = bool(select.select([destination], [], [], 10)[0])
            assert not is_told or read(destination) == (b"", "error")
            return is_told

    # A starved machine can miss the 3 s that a stop has for it.
    wait_until(is_told_within_the_stop, "the destination's error", PATIENCE)


def test_a_relays_crash_is_an_error_and_the_client_goes_on(lab, steered):
    steered.do("start")
    with steered.stream() as destination:
        destination.sendall(b"the start")
        assert steered.receive(9) == (b"the start", "enough")
        faults.inject(lab, "restart", "relay0")
        assert steered.receive(1) == (b"", "error")
    wait_until(lambda: steered.ask("dial blocked.example 8001") == REFUSED, "a relay", PATIENCE)
    steered.load_page()


def test_dialled_streams_end_as_they_do_directly(lab, library, tmp_path):
    """The proxy's own stories, but for those that take long."""
    api = ctypes.CDLL(str(library))
    api.refract_start.restype = ctypes.c_void_p
    state, bundle, publisher = arguments(lab, tmp_path)
    settings = (ctypes.c_char_p * 22)(22 * 8, bytes(state), bundle.read_bytes(), publisher.encode())

    def dial():
        with site(lab) as listener, lab.inside("client0"):
            program = socket.socket(fileno=api.refract_dial(client, b"blocked.example", PORT, None))
            ends = program, listener.accept()[0]
        for end in ends:
            end.settimeout(PATIENCE)
        return ends

    stories = [story for story in map(Story.draw, range(48))
               if story.stayer_reads in ("at once", "slowly")]
    with lab.inside("client0"):
        client = ctypes.c_void_p(api.refract_start(settings, None))
    assert client
    try:
        links = [(story, ends) for story in stories for ends in (connect(lab, None), dial())]
        with ThreadPoolExecutor(2 * len(links)) as pool:
            plays = [(pool.submit(story.leave, ends[not story.program_leaves]),
                      pool.submit(story.stay, ends[story.program_leaves])) for story, ends in links]
    finally:
        api.refract_stop(client, None)
    seen = [[end.exception() or end.result() for end in play] for play in plays]
    assert len(stories) > 20
    assert [(story, in_brief(direct), in_brief(dialled))
            for story, direct, dialled in zip(stories, seen[::2], seen[1::2])
            if dialled != direct] == []
