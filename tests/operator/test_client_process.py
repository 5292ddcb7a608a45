"""The client as a process, on a network where one socket answers for every decoy."""

import os
import re
import select
import shutil
import signal
import socket
import subprocess
import time
from contextlib import ExitStack, contextmanager, suppress
from itertools import pairwise, takewhile

import pytest

from lab import device, profiles
from lab.fleet import note_passed
from lab.plan import Options
from lab.runtime import BIN, SEALED, lab_name, run, sealed, wait_until


@pytest.fixture(scope="module")
def command(tmp_path_factory):
    folder = tmp_path_factory.mktemp("station")
    ctl = [*SEALED, BIN / "refractctl", "--fleet", folder / "fleet.toml"]
    news = profiles.learned(f"{lab_name()}-client", Options(decoys=("news", "files")))["news"]
    run([*ctl, "init"])
    run([*ctl, "set", "station", "persona", "libcurl"])
    note_passed(folder, "news.example", "192.0.2.1")
    run([*ctl, "decoy", "add", "news.example", "--address=192.0.2.1", "--profile", news])
    run([*ctl, "bundle"])
    publisher = run([*ctl, "bundle", "show", folder / "bundle.txt"]).split()[1]
    return [BIN / "refract-client", folder / "bundle.txt", "--publisher", publisher]


@pytest.fixture
def decoys():
    with sealed():
        run("ip route add local default dev lo src 127.0.0.1".split())
        with socket.create_server(("", 443)) as listener:
            listener.settimeout(30)
            yield listener


@contextmanager
def client(command, state, *before):
    with subprocess.Popen(["env", *before, *command, "--state", state],
                          stdin=subprocess.DEVNULL, stdout=subprocess.PIPE,
                          stderr=subprocess.STDOUT, text=True) as process:
        try:
            yield process
        finally:
            process.kill()


def as_transport(state, source):
    return ["TOR_PT_MANAGED_TRANSPORT_VER=1", "TOR_PT_CLIENT_TRANSPORTS=refract",
            f"TOR_PT_STATE_LOCATION={state}", f"TOR_PT_OUTBOUND_BIND_ADDRESS_V4={source}",
            "TOR_PT_OUTBOUND_BIND_ADDRESS_V6=[::1]"]


def await_hello(process, decoys):
    """A program asks for a stream. Returns the source of the flow that this draws."""
    port = next(found[1] for line in process.stdout
                if (found := re.search(r"127.0.0.1:(\d+)", line)))
    with socket.create_connection(("127.0.0.1", port)) as program:
        program.sendall(b"CONNECT blocked.example:443 HTTP/1.1\r\n\r\n")
        flow, (source, *_) = decoys.accept()
        with flow:
            flow.settimeout(30)
            assert flow.recv(1)
    return source


def test_flows_leave_from_the_address_that_tor_names(command, decoys, tmp_path):
    with client(command, tmp_path, *as_transport(tmp_path, "127.0.0.9")) as process:
        assert await_hello(process, decoys) == "127.0.0.9"


def test_tor_is_told_if_that_is_no_address(command, decoys, tmp_path):
    with client(command, tmp_path, *as_transport(tmp_path, "eth0")) as process:
        said, _ = process.communicate(timeout=30)
    assert "ENV-ERROR TOR_PT_OUTBOUND_BIND_ADDRESS_V4" in said


def test_the_days_count_outlives_the_terminal(command, decoys, tmp_path):
    with client(command, tmp_path, "--default-signal=HUP") as process:
        await_hello(process, decoys)
        process.send_signal(signal.SIGHUP)
        assert process.wait(30) == 0
    assert int((tmp_path / "spent").read_text().split()[1]) > 0


def test_under_nohup_the_client_outlives_the_terminal(command, decoys, tmp_path):
    with client(command, tmp_path, "nohup") as process:
        await_hello(process, decoys)
        process.send_signal(signal.SIGHUP)
        with pytest.raises(subprocess.TimeoutExpired):
            process.wait(1)


def test_the_client_ends_with_its_device_though_it_wakes_during_the_removal(command, tmp_path):
    for _ in range(5):
        with sealed(), device.attached() as tun, ExitStack() as stack:
            run(f"ip address add {device.OWN} dev {device.INTERFACE}".split())
            run(f"ip link set {device.INTERFACE} up".split())
            # The kernel wakes these after the client, and only then makes reads fail.
            for _ in range(800):
                stack.enter_context(select.epoll()).register(tun, select.EPOLLIN)
            process = stack.enter_context(subprocess.Popen(
                [*command, "--state", tmp_path, "--tun-fd", str(tun.fileno())],
                pass_fds=[tun.fileno()], stderr=subprocess.PIPE, text=True))
            stack.callback(process.kill)
            assert any("no network" in line for line in process.stderr)
            run(f"ip link delete {device.INTERFACE}".split())
            assert process.wait(30) == 0


def ask_proxy(request, port=1080):
    wait_until(lambda: run("ss -Hltn sport = 1080".split()), "the proxy")
    program = socket.create_connection(("127.0.0.1", port))
    program.sendall(request + b"\r\n\r\n")
    return program


def with_resolver(folder, name_server):
    (folder / "resolv.conf").write_text(f"nameserver {name_server}\n")
    return ["unshare", "--mount", "sh", "-c",
            'mount --bind "$0" /etc/resolv.conf && exec "$@"', folder / "resolv.conf"]


@pytest.mark.parametrize("ipv4", [None, "169.254.84.69"])
def test_with_only_nat64_a_decoy_is_reached_by_its_translated_address(command, tmp_path, ipv4):
    own_resolver = with_resolver(tmp_path, "::1")
    translated = "2001:db8:64::192.0.2.1"
    dns64 = ["timeout", "60", "dnsmasq", "--no-daemon", "--conf-file=/dev/null", "--no-resolv",
             "--host-record=ipv4only.arpa,2001:db8:64::192.0.0.170"]
    with sealed(), subprocess.Popen(dns64, stderr=subprocess.PIPE, text=True) as resolver:
        try:
            assert "started" in resolver.stderr.readline()
            run(f"ip address add {translated} dev lo nodad".split())
            if ipv4:
                run(["sh", "-ec", "ip link add eth0 type veth; ip link set eth0 up; "
                                  f"ip address add {ipv4} dev eth0; ip route add default dev eth0"])
            with socket.create_server((translated, 443), family=socket.AF_INET6) as decoy, \
                    client(command, tmp_path, *own_resolver) as process:
                decoy.settimeout(30)
                await_hello(process, decoy)
        finally:
            resolver.terminate()


def test_a_silent_resolver_holds_up_no_stop_with_only_ipv6(command, tmp_path):
    with sealed(), socket.socket(socket.AF_INET6, socket.SOCK_DGRAM) as resolver:
        run("ip address add 2001:db8::2 dev lo nodad".split())
        resolver.bind(("::1", 53))
        with client(command, tmp_path, *with_resolver(tmp_path, "::1"),
                    "env", "RES_OPTIONS=timeout:30 attempts:3") as process:
            await_query(resolver)
            process.terminate()
            assert process.wait(25) == 0


def test_a_log_that_nobody_reads_holds_up_no_stop(command, decoys, tmp_path):
    with client(command, tmp_path) as process:
        assert any("CONNECT proxy at" in line for line in process.stdout)
        with open(f"/proc/{process.pid}/fd/2", "wb", 0) as log, suppress(BlockingIOError):
            os.set_blocking(log.fileno(), False)
            while True:
                os.write(log.fileno(), b"\n")
        process.terminate()
        assert process.wait(60) == 0


def test_a_taken_port_for_direct_sites_does_not_stop_the_client(command, decoys, tmp_path):
    with socket.create_server(("127.0.0.1", 1081)), \
            client([*command, "--direct", "192.168.1.9"], tmp_path) as process:
        assert any("cannot listen on 127.0.0.1:1081" in line for line in process.stdout)
        await_hello(process, decoys)


def test_the_last_port_leaves_direct_sites_none(command, decoys, tmp_path):
    options = ["--direct", "192.168.1.9", "--listen", "127.0.0.1:65535"]
    with client([*command, *options], tmp_path) as process:
        log = "".join(takewhile(lambda line: "CONNECT proxy at" not in line, process.stdout))
        assert re.findall(r"127.0.0.1:(\d+)", run(["ss", "-Hltn"])) == ["65535"]
        assert "no port follows 65535" in log


def test_a_lost_answer_that_the_system_calls_a_denial_is_asked_again(command, tmp_path):
    # The last source gives the verdict.
    (tmp_path / "nsswitch.conf").write_text("hosts: dns files\n")
    own_order = ["sh", "-ec", 'mount --bind "$0" /etc/nsswitch.conf; exec "$@"',
                 tmp_path / "nsswitch.conf"]
    with sealed(), socket.socket(socket.AF_INET6, socket.SOCK_DGRAM) as resolver:
        def is_asked():
            with ask_proxy(b"CONNECT blocked.example:443 HTTP/1.1"):
                return select.select([resolver], [], [], 1)[0]

        run("ip address add 2001:db8::2 dev lo nodad".split())
        resolver.bind(("::1", 53))
        resolver.settimeout(60)
        with client(command, tmp_path, *with_resolver(tmp_path, "::1"), "unshare", "--mount",
                    *own_order, "env", "RES_OPTIONS=timeout:1 attempts:1"):
            resolver.recv(512)
            # Those for the search list.
            while select.select([resolver], [], [], 4)[0]:
                resolver.recv(512)
            assert any(is_asked() for _ in range(120))


def await_query(resolver):
    """A program keeps asking. Unasked, a client seeks a station only in its first 10 s, and one
    that stood still for those would never look for a NAT64."""
    def comes():
        with ask_proxy(b"CONNECT blocked.example:443 HTTP/1.1"):
            return select.select([resolver], [], [], 1)[0]

    wait_until(comes, "a query", 60)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 2026: the pause is a minute")
def test_a_resolver_that_has_failed_twice_is_soon_asked_for_the_nat64_again(command, tmp_path):
    with sealed(), socket.socket(socket.AF_INET6, socket.SOCK_DGRAM) as resolver:
        def fail_searches(count, seconds):
            """Returns whether so many came in time. The tries of one search share their query."""
            deadline = time.monotonic() + seconds
            while len(queries) < count and time.monotonic() < deadline:
                with ask_proxy(b"CONNECT blocked.example:443 HTTP/1.1"):
                    if select.select([resolver], [], [], 1)[0]:
                        query, asker = resolver.recvfrom(512)
                        server_failure = query[:2] + b"\x81\x82" + query[4:]
                        resolver.sendto(server_failure, asker)
                        queries.add(query)
            return len(queries) == count

        queries = set()
        run("ip address add 2001:db8::2 dev lo nodad".split())
        resolver.bind(("::1", 53))
        with client(command, tmp_path, *with_resolver(tmp_path, "::1")):
            await_query(resolver)
            if not fail_searches(2, 120):
                pytest.fail("the client did not search twice")
            assert fail_searches(3, 15)


def test_a_network_that_has_denied_having_a_nat64_is_not_asked_again(command, tmp_path):
    with sealed(), socket.socket(socket.AF_INET6, socket.SOCK_DGRAM) as resolver:
        run("ip address add 2001:db8::2 dev lo nodad".split())
        resolver.bind(("::1", 53))
        with client(command, tmp_path, *with_resolver(tmp_path, "::1")):
            await_query(resolver)
            query, asker = resolver.recvfrom(512)
            no_such_record = query[:2] + b"\x81\x80" + query[4:]
            resolver.sendto(no_such_record, asker)
            for _ in range(90):
                with ask_proxy(b"CONNECT blocked.example:443 HTTP/1.1"):
                    assert not select.select([resolver], [], [], 1)[0]


@pytest.mark.parametrize("address", ["203.0.113.1", "192.168.1.1"])
def test_a_page_in_the_tunnel_cannot_embed_a_direct_site(command, tmp_path, address):
    def status(request, port):
        with ask_proxy(f"{request} HTTP/1.1".encode(), port) as browser:
            browser.settimeout(60)
            with browser.makefile("rb") as answer:
                return int(answer.readline().split()[1])

    with sealed(), socket.create_server(("", 8000)) as site, \
            client([*command, "--direct", address], tmp_path):
        run(f"ip address add {address} dev lo".split())
        for request in (f"CONNECT {address}:8000", f"GET http://{address}:8000/visitor-7.png"):
            assert status(request, 1080) == 403
        assert not select.select([site], [], [], 0)[0]
        assert status(f"CONNECT {address}:8000", 1081) == 200
        assert status("CONNECT blocked.example:443", 1081) == 403


def test_a_pasted_message_starts_the_client_and_its_bundle_is_kept(command, decoys, tmp_path):
    program, bundle, *publisher = command
    state = tmp_path / "state"
    with client([program], state) as process:
        assert "save it as bundle.txt in" in process.communicate(timeout=30)[0]
    (tmp_path / "message").write_text(f"From Mina:\n{bundle.read_text()}\nSent from my phone\n")
    for words in ([tmp_path / "message", *publisher], []):
        with client([program, *words], state) as process:
            assert any("proxy at" in line for line in process.stdout)
    assert (state / "given.bundle").read_text().strip() == bundle.read_text().strip()


def test_a_password_is_read_as_it_looks_on_the_screen(command, decoys, tmp_path):
    (tmp_path / "password").write_text("\u2066open\u00a0sesame\u2069\u200f\u00a0\n")
    with client([*command, "--password-file", tmp_path / "password"], tmp_path), \
            ask_proxy(b"\5\1\2\1\1u\13open sesame") as program:
        assert program.recv(4, socket.MSG_WAITALL) == b"\5\2\1\0"


# The last is set up as systemd-resolved is. The site's answer is too long for a datagram.
@pytest.mark.parametrize("name_server, upstream", [
    ("127.0.0.1", "fe80::53%wan"), ("127.0.0.1", "203.0.113.99 203.0.113.1"),
    ("203.0.113.1", "203.0.113.1"), ("127.0.0.1", "203.0.113.1"), ("127.0.0.1", "240.0.0.2")])
def test_the_device_reaches_a_direct_site_by_name(command, name_server, upstream):
    def serve(mark, *words):
        process = stack.enter_context(subprocess.Popen(words, stderr=subprocess.PIPE, text=True))
        stack.callback(process.terminate)
        next(line for line in process.stderr if mark in line)

    dnsmasq = "timeout 120 dnsmasq --no-daemon --conf-file=/dev/null --no-resolv".split()
    router = "203.0.113.1"
    with device.folder() as home, sealed(), open("/proc/thread-self/ns/net") as user, \
            ExitStack() as stack:
        with sealed():
            run(["sh", "-ec", "ip link add lan type veth peer wan; ip link set lan up; "
                              f"ip link set wan netns /proc/{os.getpid()}/fd/{user.fileno()}; "
                              "ip address add fe80::53/64 dev lan nodad; "
                              f"ip address add {router}/24 dev lan"])
            stack.enter_context(socket.create_server((router, 8000)))
            aliases = ["bank.example", *(".".join([each * 60] * 3) + ".example" for each in "abc")]
            serve("started", *dnsmasq, "--local=/example/", f"--host-record={aliases[-1]},{router}",
                  *(f"--cname={alias},{name}" for alias, name in pairwise(aliases)))
        run(["sh", "-ec", "ip link set wan up; ip address add 203.0.113.2/24 dev wan; "
                          "ip address add fe80::2/64 dev wan nodad"])
        serve("started", *dnsmasq, "--strict-order",
              *(f"--server={each}" for each in upstream.split()))
        own_resolver = with_resolver(home, name_server)
        stack.callback(run, [device.SCRIPT, "down"])
        # What an earlier `down` has left must not be in the way.
        for word in ("block", "down"):
            run(["env", "REFRACT_ACCOUNT=nobody", device.SCRIPT, word])
        own_run = ["sh", "-ec", f"""mkdir {home}/run; mount --bind /run/refract-device {home}/run
            mount -t tmpfs none /run; mkdir -p /run/systemd/resolve /run/refract-device
            mount --bind {home}/run /run/refract-device
            printf 'nameserver %s\\n' 240.0.0.2 {router} >/run/systemd/resolve/resolv.conf
            exec "$@" """, "sh"]
        serve("serving the whole", *own_resolver, *own_run, "env", "REFRACT_ACCOUNT=nobody",
              f"REFRACT_STATE={home}/state", f"REFRACT_CLIENT={shutil.copy(command[0], home)}",
              device.SCRIPT, "up", *command[1:], "--direct", "bank.example")
        assert subprocess.call("nc -zx 127.0.0.1:1081 bank.example 8000".split()) == 0
