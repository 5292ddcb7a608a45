"""What chats, idle connections, photos, calls and a long download cost on a station of real sites.

Each use has users of its own, on the link `good`. A chat is real Chromium's WebSocket.
"""

import asyncio
import base64
import hashlib
import json
import socketserver
import ssl
import statistics
import sys
import tempfile
import threading
import time
from argparse import Namespace
from contextlib import suppress
from pathlib import Path
from typing import Callable

from bench import calls, report, users
from bench.browsers import drivers
from bench.report import Figure
from bench.users import quantile
from lab import session
from lab.datagrams import Proxied
from lab.network import BLOCKED_NAME
from lab.plan import Host, Options
from lab.runtime import Lab, in_parallel
from lab.traffic import assets
from lab.traffic.sites import ORIGIN

_PORT = 8443
_LINE_BYTES, _LINE_SECONDS = 100, 7
# A use is measured once the visits that opened its connection are over.
_SETTLING = 30
_PHOTO_BYTES, _DOWNLOAD_BYTES = 3_000_000, 150_000_000
# A datagram is on time if it takes this much longer than on the link alone.
_ON_TIME_MS = calls.TARGET_MS + 41
_OPEN = f"""new Promise(open => (socket = new WebSocket("wss://{BLOCKED_NAME}:{_PORT}/socket"))
    .onopen = () => open(1))"""
_CHAT = f"""(async lines => {{
    const waits = [];
    while (waits.length < lines) {{
        const sent = performance.now();
        const next = new Promise(wake => setTimeout(wake, {_LINE_SECONDS * 1000}));
        socket.send("x".repeat({_LINE_BYTES}));
        await new Promise(answered => socket.onmessage = answered);
        waits.push((performance.now() - sent) / 1000);
        await next;
    }}
    return JSON.stringify(waits);
}})(%d)"""

Values = dict[str, float]


class _Messenger(socketserver.StreamRequestHandler):
    """A bare page, and a WebSocket that gives each line back."""

    def handle(self) -> None:
        with suppress(OSError):
            head = b"".join(iter(lambda: self.rfile.readline().strip(b"\r\n") + b"\n", b"\n"))
            key = head.partition(b"Sec-WebSocket-Key: ")[2].partition(b"\n")[0]
            if not key:
                self.wfile.write(b"HTTP/1.0 200 OK\r\n\r\n<html><link rel=icon href=data:,>")
                return
            proof = hashlib.sha1(key + b"258EAFA5-E914-47DA-95CA-C5AB0DC85B11").digest()
            self.wfile.write(b"HTTP/1.1 101 OK\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
                             b"Sec-WebSocket-Accept: %s\r\n\r\n" % base64.b64encode(proof))
            while len(self.rfile.read(6 + _LINE_BYTES)) == 6 + _LINE_BYTES:
                self.wfile.write(bytes([0x81, _LINE_BYTES]) + b"x" * _LINE_BYTES)


def _serve(lab: Lab) -> None:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(assets.key_and_chain(ORIGIN))
    socketserver.ThreadingTCPServer.daemon_threads = True
    with lab.inside(lab.plan.origin):
        server = socketserver.ThreadingTCPServer(("", _PORT), _Messenger)
    server.socket = context.wrap_socket(server.socket, server_side=True,
                                        do_handshake_on_connect=False)
    threading.Thread(target=server.serve_forever, daemon=True).start()


class _Meter:
    def __init__(self, lab: Lab, client: Host) -> None:
        self._lab, self._client = lab, client
        self._start = self._read()

    def _read(self) -> tuple[float, int, int]:
        return (time.monotonic(), users.wire_bytes(self._lab, self._client),
                users.flows(self._lab, self._client))

    def rates(self) -> Values:
        seconds, wire, flows = (now - then for now, then in zip(self._read(), self._start))
        return {"MB/h": wire / seconds * 3.6e-3, "flows/s": flows / seconds}


def _chat(lab: Lab, client: Host, seconds: int) -> Values:
    async def talk(home: Path) -> Values:
        async with drivers.chromium(lab, client, home, proxied=True) as visit:
            page = f"https://{BLOCKED_NAME}:{_PORT}/"
            await visit(page, f"{_OPEN}.then(() => {_CHAT % (_SETTLING // _LINE_SECONDS)})")
            # Chromium looks for updates a minute after its start, which the first half holds.
            meters, waits = [], []
            for half in range(2):
                meters.append(_Meter(lab, client))
                waits += json.loads(await visit(f"{page}#{half}",
                                                _CHAT % (seconds // _LINE_SECONDS // 2)))
            return meters[0].rates() | {
                "MB/h in the second half": meters[1].rates()["MB/h"],
                "% within 2 s": 100 * statistics.mean(wait <= 2 for wait in waits)}

    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as home:
        return asyncio.run(talk(Path(home)))


def _idle(lab: Lab, client: Host, seconds: int) -> Values:
    """One long silence, and then a push."""
    span = _SETTLING + seconds
    rates: Values = {}

    def measure() -> None:
        meter = _Meter(lab, client)
        time.sleep(seconds)
        rates.update(meter.rates())

    timer = threading.Timer(_SETTLING, measure)
    timer.start()
    lines = users.act(lab, client, ["chat", "--seconds", span + 5, "--silence", span, span,
                                    "--timeout", span + 60])
    timer.join()
    return rates | {"s for a push": max(users.seconds(line) for line in lines
                                        if line["kind"] == "push")}


def _transfer(lab: Lab, client: Host, way: str, size: int) -> Values:
    [run] = users.through_proxy(lab, [client], [way, "--bytes", size])
    seconds = users.seconds(run.lines[0])
    return {"s": seconds, "MB": run.wire_bytes / 1e6, "flows/s": run.flows / seconds}


def _call(lab: Lab, client: Host, seconds: int) -> Values:
    span = min(seconds, 60)
    call = calls.make_call(lab, client, Proxied, 100, span)
    delays = [delay for way in call.ways for delay in way.delays_ms()]
    return {"MB/h": call.wire_bytes / span * 3.6e-3, "flows/s": call.flows / span,
            "% on time": 100 * statistics.mean(delay < _ON_TIME_MS for delay in delays)}


_USES: dict[str, Callable[[Lab, Host, int], Values]] = {
    "chat": _chat, "idle": _idle, "call": _call,
    "photo": lambda lab, client, _: _transfer(lab, client, "upload", _PHOTO_BYTES),
    "download": lambda lab, client, _: _transfer(lab, client, "download", _DOWNLOAD_BYTES)}
# With the ten sites, and with the lasting ones too. A share is a least, and the rest a most.
_TARGETS: dict[tuple[str, str], tuple[float | None, float]] = {
    ("chat", "MB/h"): (50, 15), ("chat", "% within 2 s"): (95, 95),
    ("idle", "MB/h"): (6, 3), ("idle", "flows/s"): (0.2, 0.05),
    ("photo", "s"): (61, 12), ("photo", "MB"): (38, 9),
    ("call", "MB/h"): (1100, 400), ("call", "% on time"): (97, 99),
    ("download", "flows/s"): (None, 1)}


def _figures(use: str, by_user: list[Values], lasting: bool) -> list[Figure]:
    figures = []
    for unit in by_user[0]:
        values = [each[unit] for each in by_user]
        bound = _TARGETS.get((use, unit), (None, None))[lasting]
        is_share = unit.startswith("%")
        figures += [Figure(f"{use}, {unit}, median user", quantile(values, 0.5),
                           at_least=bound if is_share else None,
                           at_most=None if is_share else bound),
                    Figure(f"{use}, {unit}, worst user", (min if is_share else max)(values))]
    return figures


def _measure(args: Namespace) -> list[Figure]:
    options = Options(taps=1, relays=1, clients=args.users * len(args.uses), seed=args.seed,
                      surveyed=True, lasting=args.lasting, links=("good",))
    with session.running("messaging", options) as lab:
        _serve(lab)

        def settle(client: Host) -> None:
            """A new client first fetches its decoys' profiles, once for good."""
            users.through_proxy(lab, [client], ["download", "--bytes", 300_000])

        def use(name: str) -> list[Figure]:
            clients = lab.plan.clients[args.uses.index(name)::len(args.uses)]
            return _figures(name, in_parallel(lambda each: _USES[name](lab, each, args.seconds),
                                              clients), args.lasting)

        in_parallel(settle, lab.plan.clients)
        # The light uses run beside the others, which take turns.
        light = [name for name in args.uses if name in ("chat", "idle")]
        turns = [*([name] for name in light), [name for name in args.uses if name not in light]]
        return sum(in_parallel(lambda names: sum(map(use, names), []), turns), [])


def main() -> bool:
    parser = report.parser(__doc__)
    parser.add_argument("--lasting", action="store_true", help="add sites with long connections")
    parser.add_argument("--uses", nargs="+", choices=_USES, default=list(_USES))
    parser.add_argument("--users", type=int, default=3, help="of each")
    parser.add_argument("--seconds", type=int, default=280, help="of a chat, and of a silence")
    args = parser.parse_args()
    return report.report("messaging", args.seed, _measure(args))


if __name__ == "__main__":
    sys.exit(not main())
