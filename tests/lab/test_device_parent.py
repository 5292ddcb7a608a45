"""A parent that keeps its device has no `ss --kill`, so the client must end its programs itself."""

import os
import signal
import socket
import subprocess
from contextlib import ExitStack, contextmanager

import pytest
from test_direct import probing_time

from lab import device, fleet, session
from lab.plan import Options
from lab.runtime import wait_until

PATIENCE = 60


@pytest.fixture(scope="module")
def lab():
    with session.running("parent", Options(taps=1, relays=1, clients=1)) as running:
        device.remove_proxy(running, running.plan.clients[0])
        yield running


@pytest.fixture
def tun(lab):
    origin = lab.plan.origin
    with ExitStack() as held:
        with lab.inside("client0"):
            opened = held.enter_context(device.attached())
        lab.output("client0", ["sh", "-ec", f"""
            ip address add {device.OWN}/30 dev refract0
            ip link set refract0 mtu 9000 up
            ip address add {device.OWN6}/128 dev refract0 nodad
            ip route add {origin.ipv4} dev refract0; ip route add {origin.ipv6} dev refract0"""])
        yield opened


@contextmanager
def client(lab, tun, state):
    words = [*fleet.client(lab), "--state", state, "--tun-fd", tun.fileno()]
    with subprocess.Popen(lab.command("client0", words), pass_fds=[tun.fileno()]) as process:
        try:
            yield process
        finally:
            process.kill()


@contextmanager
def stream(lab, address):
    with lab.inside("origin"):
        listener = socket.create_server(("", 8000), family=socket.AF_INET6, dualstack_ipv6=True)
    with lab.inside("client0"):
        program = socket.create_connection((address, 8000), PATIENCE)
    with listener:
        destination = listener.accept()[0]
    with program, destination:
        destination.settimeout(PATIENCE)
        destination.send(b"!")
        assert program.recv(1) == b"!"
        yield program, destination


def test_a_stop_resets_a_program_that_has_bytes_to_read(lab, tun, tmp_path):
    with client(lab, tun, tmp_path) as process, \
            stream(lab, lab.plan.origin.ipv4) as (program, destination):
        program.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        destination.sendall(bytes(300_000))
        waiting = "ss -Htn dst 240.0.0.2".split()
        wait_until(lambda: int(lab.output("client0", waiting).split()[2]) > 0, "a full window")
        process.terminate()
        assert process.wait(PATIENCE) == 0
        with pytest.raises(ConnectionResetError):
            while program.recv(1 << 16):
                pass


def test_a_new_client_resets_the_programs_of_a_killed_one(lab, tun, tmp_path):
    origin = lab.plan.origin
    with client(lab, tun, tmp_path) as first, stream(lab, origin.ipv4) as (one, _), \
            stream(lab, origin.ipv6) as (other, _):
        assert probing_time(first.pid, ("240.0.0.2",)) > 15 * 60
        os.kill(first.pid, signal.SIGKILL)
        first.wait()
        with client(lab, tun, tmp_path):
            for program in (one, other):
                with pytest.raises(ConnectionResetError):
                    program.recv(1)


def test_a_client_whose_device_is_removed_tells_its_relay(lab, tun, tmp_path):
    with client(lab, tun, tmp_path) as process, \
            stream(lab, lab.plan.origin.ipv4) as (_, destination):
        lab.output("client0", "ip link delete refract0".split())
        with pytest.raises(ConnectionResetError):
            destination.recv(1)
        assert process.wait(PATIENCE) == 0
