"""Programs with no proxy setting, through refract-device and a real station."""

import os
import select
import shutil
import signal
import socket
import tempfile
from contextlib import closing
from pathlib import Path

import pytest

from lab import faults, fleet, network, session
from lab.capture import Recorder
from lab.datagrams import Plain
from lab.plan import Options
from lab.runtime import run, wait_until

PAGE = "https://www.blocked.example/"
SCRIPT = Path("packaging/refract-device").resolve()


@pytest.fixture(scope="module")
def lab():
    with session.running("whole", Options(taps=1, relays=1, clients=4)) as running:
        yield running


@pytest.fixture
def folder():
    """One that the client's account can enter."""
    with tempfile.TemporaryDirectory() as name:
        os.chmod(name, 0o755)
        yield Path(name)


def start(lab, host, folder, job):
    program, *words = fleet.client(lab)
    pid = lab.spawn(host, job, [SCRIPT, "up", *words], {
        "REFRACT_ACCOUNT": "nobody", "REFRACT_STATE": str(folder / "state"),
        "REFRACT_CLIENT": shutil.copy(program, folder)})
    lab.wait_for(host, job, lambda: "serving the whole" in lab.log(host, job).read_text())
    return int(Path(f"/proc/{pid}/task/{pid}/children").read_text())


def exchange_datagrams(lab, host, address):
    with lab.inside(host):
        program = socket.socket(socket.AF_INET6 if ":" in address else socket.AF_INET,
                                socket.SOCK_DGRAM)
    with program, closing(Plain(lab, "origin")) as peer:
        def arrives(send, receiver):
            send()
            return select.select([receiver], [], [], 1)[0]

        program.connect((address, peer.port))
        wait_until(lambda: arrives(lambda: program.send(b"?" * 999), peer.socket), "a datagram")
        payload, source = peer.receive()
        assert payload == b"?" * 999 and source[0] in lab.plan.relays[0].addresses
        wait_until(lambda: arrives(lambda: peer.send(b"!" * 999, source), program), "its answer")
        assert program.recv(2000) == b"!" * 999


@pytest.mark.parametrize("index", [0, 3], ids=["ipv4", "ipv6"])
def test_programs_work_and_only_flows_to_decoys_leave(lab, folder, index):
    host, origin = lab.plan.clients[index], lab.plan.origin

    def curl(*words, seconds=30):
        return lab.run(host, ["curl", "-fsS", "-m", seconds, *words],
                       capture_output=True, text=True)

    def at(address):
        return "--connect-to", f"::[{address}]:" if ":" in address else f"::{address}:", PAGE

    faults.kill(lab, host)
    (network.ETC / lab.namespace(host) / "hosts").write_text("127.0.0.1 localhost\n")
    client = start(lab, host, folder, "first")
    wire = Recorder(lab, host, folder / "wire.pcap", 128)

    assert "Courier" in curl(PAGE).stdout
    kept = lab.output(host, ["dig", "+short", "www.blocked.example"]).strip()
    assert lab.output(host, ["dig", "+short", "+tcp", "www.blocked.example"]).strip() == kept
    for address in (kept, *origin.addresses):
        assert "Courier" in curl(*at(address)).stdout
        exchange_datagrams(lab, host, address)
    digest = ["sh", "-c", f"curl -fsS -m 60 {PAGE}bytes/1000000/a | sha256sum"]
    assert lab.output(host, digest) == lab.output("abroad", digest)
    could_not_connect = 7
    assert curl("http://www.blocked.example:8999/").returncode == could_not_connect
    assert "Courier" in lab.output(host, [
        "timeout", 90, "chromium", "--headless", "--no-sandbox", "--disable-gpu", "--no-first-run",
        "--disable-background-networking", "--disable-component-update", "--dump-dom",
        f"--user-data-dir={folder / 'chromium'}", "--ignore-certificate-errors", PAGE])
    assert "Courier" in lab.output(host, [
        "env", "NODE_TLS_REJECT_UNAUTHORIZED=0", "node", "-e",
        f"fetch('{PAGE}').then(answer => answer.text()).then(console.log)"])
    real = origin.ipv4 if host.ipv4 else origin.ipv6
    for way in ("eth0", host.addresses[0]):
        assert curl("--interface", way, *at(real), seconds=1).returncode != 0

    os.kill(client, signal.SIGKILL)
    wait_until(lambda: lab.pid(host, "first") is None, "the client's end")
    lab.forget(host, "first")
    for words in ([PAGE], at(real)):
        assert curl(*words, seconds=0.5).returncode != 0
    start(lab, host, folder, "second")
    assert "Courier" in curl(PAGE).stdout
    assert curl(*at(kept)).returncode == could_not_connect

    wire.stop()
    lab.output(host, [SCRIPT, "down"])
    wait_until(lambda: lab.pid(host, "second") is None, "the client's end")
    lab.forget(host, "second")
    decoys = " or ".join(f"host {each}" for decoy in lab.plan.decoys for each in decoy.addresses)
    flows = f"(tcp port 443 and ({decoys}))"
    assert run(["tcpdump", "-nr", wire.path, flows])
    assert run(["tcpdump", "-nr", wire.path, f"not {flows}"]) == ""
