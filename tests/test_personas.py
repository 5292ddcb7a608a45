"""The built-in Chromium persona against the real browser, and `refractctl decoy check`."""

import hashlib
import json
import os
import socket
import ssl
import subprocess
import threading
from pathlib import Path
from typing import Iterator

import pytest

from lab.runtime import BIN, ROOT, sealed

PERSONAS = ROOT / "src/tls/personas"
CAPTURED_FROM = "Chromium 156."
SERVER_NAME, SIGNATURES, ALPN, ECH = 0, 13, 16, 0xFE0D
ECH_FRAME = 42


@pytest.fixture(autouse=True)
def network() -> Iterator[None]:
    with sealed():
        yield


def numbers(data: bytes) -> list[int]:
    """Without GREASE."""
    values = (int.from_bytes(data[at:at + 2]) for at in range(0, len(data), 2))
    return [value for value in values if value & 0x0F0F != 0x0A0A]


def parse(hello: bytes) -> tuple[list[int], dict[int, bytes]]:
    at = 35 + hello[34]
    size = int.from_bytes(hello[at:at + 2])
    suites, rest = numbers(hello[at + 2:at + 2 + size]), hello[at + size + 6:]
    extensions = {}
    while rest:
        end = 4 + int.from_bytes(rest[2:4])
        for kind in numbers(rest[:2]):
            extensions[kind] = rest[4:end]
        rest = rest[end:]
    return suites, extensions


def ja4(hello: bytes) -> str:
    def digest(*lists: list[int]) -> str:
        text = "_".join(",".join(f"{value:04x}" for value in values) for values in lists)
        return hashlib.sha256(text.encode()).hexdigest()[:12]

    suites, extensions = parse(hello)
    protocol = extensions[ALPN][3:3 + extensions[ALPN][2]].decode()
    kinds = sorted(extensions.keys() - {SERVER_NAME, ALPN})
    return (f"t13d{len(suites):02}{len(extensions):02}{protocol[0]}{protocol[-1]}"
            f"_{digest(sorted(suites))}_{digest(kinds, numbers(extensions[SIGNATURES][2:]))}")


def check(folder: Path, port: int) -> list[str]:
    return [str(BIN / "refractctl"), "--fleet", str(folder / "none.toml"), "decoy", "check",
            "localhost", "--address", "127.0.0.1", "--port", str(port)]


def our_hello(folder: Path) -> bytes:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        with subprocess.Popen(check(folder, listener.getsockname()[1]), stdout=subprocess.DEVNULL,
                              stderr=subprocess.DEVNULL):
            with listener.accept()[0] as link:
                header = link.recv(5, socket.MSG_WAITALL)
                return link.recv(int.from_bytes(header[3:]), socket.MSG_WAITALL)[4:]


def test_the_chromium_persona_matches_the_browser(tmp_path: Path) -> None:
    version = subprocess.run(["chromium", "--version"], capture_output=True, text=True).stdout
    if CAPTURED_FROM not in version:
        pytest.skip(f"the persona is of {CAPTURED_FROM}x; run {PERSONAS / 'capture.sh'}")
    subprocess.run([PERSONAS / "capture.sh", BIN / "refractctl", tmp_path], check=True)
    real, built_in = (json.loads((at / "chromium.json").read_text()) for at in (tmp_path, PERSONAS))
    hello = bytes.fromhex(real.pop("hello"))
    del built_in["hello"]
    assert built_in == real

    ours = [our_hello(tmp_path) for _ in range(60)]
    assert {ja4(each) for each in ours} == {ja4(hello)}
    without_ech = len(hello) - len(parse(hello)[1][ECH]) + ECH_FRAME
    assert set(map(len, ours)) == {without_ech + length for length in real["ech_lengths"]}


@pytest.fixture
def site(tmp_path: Path) -> Iterator[tuple[ssl.SSLContext, int]]:
    subprocess.run(
        ["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=localhost",
         "-addext", "subjectAltName=DNS:localhost", "-keyout", "key.pem", "-out", "site.pem"],
        cwd=tmp_path, check=True, capture_output=True)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(tmp_path / "site.pem", tmp_path / "key.pem")

    def serve() -> None:
        while listener.fileno() >= 0:
            try:
                with context.wrap_socket(listener.accept()[0], server_side=True) as link:
                    link.recv(1)
            except OSError:
                continue

    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=serve, daemon=True).start()
        yield context, listener.getsockname()[1]


def findings(folder: Path, port: int, trusted: bool = True) -> str:
    roots = {"SSL_CERT_FILE": str(folder / "site.pem")} if trusted else {}
    done = subprocess.run(check(folder, port), env=os.environ | roots, capture_output=True,
                          text=True)
    assert done.returncode == 1
    return done.stdout + done.stderr


def test_decoy_check_names_each_obstacle(tmp_path: Path, site: tuple[ssl.SSLContext, int]) -> None:
    context, port = site
    assert "TLS 1.3 as chromium" in findings(tmp_path, port)
    assert "too near" in findings(tmp_path, port)
    assert "no known root" in findings(tmp_path, port, trusted=False)
    context.maximum_version = ssl.TLSVersion.TLSv1_2
    assert "does not speak TLS 1.3" in findings(tmp_path, port)


def test_decoy_check_names_a_closed_port(tmp_path: Path) -> None:
    with socket.socket() as unused:
        unused.bind(("127.0.0.1", 0))
        assert "Connection refused" in findings(tmp_path, unused.getsockname()[1], trusted=False)
