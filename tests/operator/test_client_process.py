"""The client as a process, on a network where one socket answers for every decoy."""

import re
import select
import signal
import socket
import subprocess
from contextlib import ExitStack, contextmanager

import pytest

from lab import device, profiles
from lab.fleet import note_passed
from lab.plan import Options
from lab.runtime import BIN, SEALED, lab_name, run, sealed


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


@pytest.mark.parametrize("ipv4", [None, "169.254.84.69"])
def test_with_only_nat64_a_decoy_is_reached_by_its_translated_address(command, tmp_path, ipv4):
    (tmp_path / "resolv.conf").write_text("nameserver ::1\n")
    own_resolver = ["unshare", "--mount", "sh", "-c",
                    'mount --bind "$0" /etc/resolv.conf && exec "$@"', tmp_path / "resolv.conf"]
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
