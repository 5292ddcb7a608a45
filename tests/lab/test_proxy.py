"""refract-client as its user meets it: the proxy's manners, its errors, and a browser's leaks."""

import re
import socket
import struct
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Iterator

import pytest

from lab import censor, faults, fleet, session, station
from lab.plan import Options
from lab.runtime import BIN, ROOT, Lab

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


def test_http_connect(lab: Lab) -> None:
    assert lab.output("client0", ["curl", "-fsS", "-x", f"http://127.0.0.1:{station.PROXY_PORT}",
                                  "https://blocked.example/"])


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
    assert (code, far.recv(6, socket.MSG_WAITALL)) == (0, b"early ")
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
    faults.restart(lab, lab.plan.clients[0])
    with app, pytest.raises(ConnectionResetError):
        app.recv(1)


def test_bad_arguments_name_their_cause(lab: Lab, tmp_path: Path) -> None:
    good = fleet.bundle_file(lab)
    text = good.read_text().strip()
    (tmp_path / "cut").write_text(text[:len(text) // 2])
    (tmp_path / "untidy").write_text(f"\ufeff {text} \r\n")
    cases: dict[tuple[object, ...], str] = {
        (tmp_path / "none",): "No such file",
        (tmp_path / "cut",): "cut off",
        (text[20:],): "a bundle starts with",
        (good, "--listen", "0.0.0.0:1081"): "give the proxy a password",
        (good, "--listen", "1081"): "an address and a port",
        # The lab's own client has the port, so these two get as far as listening.
        (tmp_path / "untidy",): "Address already in use",
        (text,): "Address already in use",
    }
    for words, cause in cases.items():
        done = lab.run("client0", [BIN / "refract-client", *words, "--state", tmp_path / "state"],
                       capture_output=True, text=True, timeout=30)
        assert done.returncode == 1 and cause in done.stderr, done.stderr


LEAKY_PAGE = """<link rel="dns-prefetch" href="//site1.blocked.example"><script>
const peer = new RTCPeerConnection({iceServers: [{urls: "stun:ORIGIN:8478"}]});
peer.createDataChannel("");
peer.setLocalDescription();
new WebTransport("https://ORIGIN:8443/").ready.catch(() => {});
</script><script src="https://blocked.example/bytes/200000/slow"></script>
<iframe src="https://blocked.example/many/3"></iframe>"""


def test_the_documented_browser_set_up_leaks_nothing(lab: Lab, tmp_path: Path) -> None:
    """The censor counts every packet toward the origin, which also serves its names."""
    manual = (ROOT / "docs" / "client.md").read_text()
    documented = re.findall(r"^ +(--.*?)(?: \\)?$", manual.replace('"', ""), re.M)
    page = tmp_path / "page.html"
    page.write_text(LEAKY_PAGE.replace("ORIGIN", lab.plan.origin.ipv4))

    def leaked(flags: list[str]) -> int:
        before = censor.blocked_packets(lab)
        lab.run("client0", [
            "chromium", "--headless", "--no-sandbox", "--disable-gpu", "--no-first-run",
            "--disable-background-networking", "--disable-component-update",
            f"--user-data-dir={tmp_path / str(len(flags))}", "--ignore-certificate-errors", *flags,
            "--dump-dom", page.as_uri(),
        ], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, timeout=120, check=True)
        return censor.blocked_packets(lab) - before

    assert leaked(documented[:1]) > 0, "with the proxy setting alone the page does leak"
    assert leaked(documented) == 0
