"""Records what real browsers send and receive on real sites, for the model to replay.

A proxy holds every answer until the browser has nothing more to say, so a page falls into rounds,
each of which depends on the one before. Run it in a network namespace that has only loopback:

    unshare --net sh -c 'ip link set lo up && python3 -m bench.browser_traces'
"""

import asyncio
import json
import os
import random
import signal
import subprocess
import tempfile
import time
from collections import defaultdict
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from lab.runtime import in_parallel, run, wait_until
from lab.traffic import assets
from lab.traffic.sites import ORIGIN

FOLDER = Path(__file__).with_name("traces")
# Debian's packages of these names hold the sites. Nothing is tuned on those of "test".
SITES = {
    "tune": {"python3-doc": "/usr/share/doc/python3-doc/html",
             "debian-handbook": "/usr/share/doc/debian-handbook/html/en-US",
             "python-skimage-doc": "/usr/share/doc/python-skimage-doc/html"},
    "test": {"gimp-help-en": "/usr/share/gimp/2.0/help/en",
             "python-sklearn-doc": "/usr/share/doc/python-sklearn-doc/html",
             "valgrind": "/usr/share/doc/valgrind/html"}}
SESSIONS, PAGES_PER_SITE, READING_SECONDS = 4, 3, 4
QUIET_SECONDS = 0.2


@dataclass
class Recorder:
    """A SOCKS5 proxy that leads only to the sites."""

    server: Path
    pages: list[list[dict[str, Any]]] = field(default_factory=list)
    connections: int = 0
    # Of this round, by connection.
    sent: defaultdict[int, int] = field(default_factory=lambda: defaultdict(int))
    held: defaultdict[int, bytes] = field(default_factory=lambda: defaultdict(bytes))
    browser: dict[int, asyncio.StreamWriter] = field(default_factory=dict)
    released: float = 0
    think: float = 0
    last_byte: float = 0

    async def serve(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        await reader.read(512)
        writer.write(b"\5\0")
        if not (await reader.read(512))[:-2].endswith(ORIGIN.server_name.encode()):
            writer.close()
            return
        writer.write(b"\5\0\0\1" + bytes(6))
        number = self.connections = self.connections + 1
        self.browser[number] = writer
        answers, requests = await asyncio.open_unix_connection(self.server)
        holding = asyncio.create_task(self._hold(number, answers))
        while data := await reader.read(1 << 16):
            self.last_byte = time.monotonic()
            if not self.sent:
                self.think = self.last_byte - self.released
            self.sent[number] += len(data)
            requests.write(data)
        holding.cancel()
        requests.close()

    async def _hold(self, number: int, answers: asyncio.StreamReader) -> None:
        while data := await answers.read(1 << 20):
            self.held[number] += data
            self.last_byte = time.monotonic()

    async def record(self) -> None:
        """Until the browser has no page to go on to."""
        while not self.pages or time.monotonic() - self.last_byte < 3 * READING_SECONDS:
            await asyncio.sleep(0.01)
            if self.sent and time.monotonic() - self.last_byte > QUIET_SECONDS:
                self._end_round()

    def _end_round(self) -> None:
        if self.think > READING_SECONDS - 1:
            self.pages.append([])
            self.think = 0
        self.pages[-1].append({"think_ms": round(1e3 * self.think), "exchanges": [
            [number, self.sent[number], len(self.held[number])]
            for number in sorted({*self.sent, *self.held})]})
        for number, data in self.held.items():
            self.browser[number].write(data)
        self.sent.clear()
        self.held.clear()
        self.released = time.monotonic()


def _tour(sites: dict[str, str], draw: random.Random) -> list[tuple[str, str]]:
    """A few pages of each site, as host and path."""
    return [(f"{name}.{ORIGIN.server_name}", f"/{page.relative_to(root)}")
            for name, root in draw.sample(sorted(sites.items()), len(sites))
            for page in draw.sample(sorted(Path(root).rglob("*.html")), PAGES_PER_SITE)]


def _nginx(folder: Path, sites: dict[str, str], tour: list[tuple[str, str]]) -> list[object]:
    """Each page's Refresh field leads the browser on to the next."""
    key = assets.key_and_chain(ORIGIN)
    onward = "".join(f'"{"".join(here)}" "{READING_SECONDS}; url=https://{"".join(there)}";\n'
                     for here, there in zip(tour, tour[1:]))
    servers = "".join(f"server {{ listen unix:{folder}/socket ssl http2; root {root};"
                      f" server_name {name}.{ORIGIN.server_name}; }}\n"
                      for name, root in sites.items())
    (folder / "nginx.conf").write_text(f"""
        daemon off; master_process off; pid {folder}/pid; events {{}}
        http {{
            include /etc/nginx/mime.types; access_log off; ssl_protocols TLSv1.3;
            ssl_certificate {key}; ssl_certificate_key {key};
            gzip on; gzip_types text/css application/javascript image/svg+xml; expires 1h;
            map_hash_bucket_size 256; server_names_hash_bucket_size 128;
            map $host$uri $onward {{ {onward} }}
            add_header Refresh $onward;
            {servers}
        }}""")
    return ["nginx", "-e", "/dev/null", "-c", folder / "nginx.conf"]


def _browser(name: str, folder: Path, port: int, url: str) -> list[object]:
    if name == "chromium":
        return ["chromium", "--headless", "--no-sandbox", "--disable-gpu", "--no-first-run",
                "--remote-debugging-port=0", "--ignore-certificate-errors",
                f"--user-data-dir={folder}", f"--proxy-server=socks5://127.0.0.1:{port}", url]
    run(["certutil", "-N", "--empty-password", "-d", folder])
    run(["certutil", "-A", "-n", "lab", "-t", "C,,", "-i", assets.ca_file(), "-d", folder])
    settings = {"type": 1, "socks": "127.0.0.1", "socks_port": port, "socks_remote_dns": True}
    (folder / "user.js").write_text("".join(
        f'user_pref("network.proxy.{key}", {json.dumps(value)});\n'
        for key, value in settings.items()))
    return ["firefox-esr", "--headless", "--no-remote", "--profile", folder, url]


async def _session(browser: str, use: str, number: int, folder: Path) -> list[Any]:
    def start(argv: list[object]) -> subprocess.Popen[bytes]:
        return subprocess.Popen(list(map(str, argv)), start_new_session=True,
                                stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

    tour = _tour(SITES[use], random.Random(f"{browser} {use} {number}"))
    recorder = Recorder(folder / "socket")
    proxy = await asyncio.start_server(recorder.serve, "127.0.0.1")
    programs = [start(_nginx(folder, SITES[use], tour))]
    try:
        wait_until(recorder.server.exists, "nginx")
        programs.append(start(_browser(browser, folder, proxy.sockets[0].getsockname()[1],
                                       f"https://{''.join(tour[0])}")))
        await asyncio.wait_for(recorder.record(), 300)
    finally:
        for program in programs:
            os.killpg(program.pid, signal.SIGKILL)
            program.wait()
    return recorder.pages


def _record(browser: str, use: str) -> None:
    sessions = []
    for number in range(SESSIONS):
        with tempfile.TemporaryDirectory() as folder:
            sessions.append(asyncio.run(_session(browser, use, number, Path(folder))))
    FOLDER.mkdir(exist_ok=True)
    (FOLDER / f"{browser}-{use}.jsonl").write_text(
        "".join(json.dumps(pages, separators=(",", ":")) + "\n" for pages in sessions))


def sessions(use: str) -> list[Any]:
    """Each is a list of pages, and a page a list of rounds. A round has the browser's time to think
    and its exchanges: the connection's number, bytes up, bytes down."""
    return [json.loads(line) for path in sorted(FOLDER.glob(f"*-{use}.jsonl"))
            for line in path.read_text().splitlines()]


if __name__ == "__main__":
    in_parallel(lambda job: _record(*job),
                [(browser, use) for browser in ("chromium", "firefox") for use in SITES], threads=4)
