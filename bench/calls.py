"""Calls over UDP through the proxy, beside the same calls with no censor. Every byte is checked."""

import math
import random
import select
import statistics
import sys
import time
from argparse import Namespace
from contextlib import closing
from dataclasses import dataclass, field
from itertools import chain

from bench import browser_call, users
from bench.report import Figure, parser, report
from bench.users import quantile
from lab import censor, device, session
from lab.datagrams import Peer, Plain, Proxied
from lab.errors import LabError
from lab.network import BLOCKED_NAME, UPLINK
from lab.plan import Host, Options
from lab.runtime import Lab, in_parallel

RATE = 50
TARGET_MS = 150
# For the last datagrams to arrive.
LINGER = 3


@dataclass
class Direction:
    """One direction of a call. All hosts of a lab share a clock, so delays are one-way."""

    name: str
    size: int
    sent: list[float] = field(default_factory=list)
    arrived: dict[int, float] = field(default_factory=dict)
    wrong: int = 0

    def _payload(self, number: int) -> bytes:
        noise = random.Random(f"{self.name} {number}").randbytes(self.size - 4)
        return number.to_bytes(4) + noise

    def next_payload(self) -> bytes:
        self.sent.append(time.monotonic())
        return self._payload(len(self.sent) - 1)

    def note(self, payload: bytes) -> None:
        number = int.from_bytes(payload[:4])
        self.wrong += number in self.arrived or payload != self._payload(number)
        self.arrived.setdefault(number, time.monotonic())

    def delays_ms(self) -> list[float]:
        """A lost datagram is infinitely late."""
        return [1e3 * (self.arrived.get(n, math.inf) - at) for n, at in enumerate(self.sent)]


@dataclass
class Call:
    ways: tuple[Direction, Direction]
    wire_bytes: int
    flows: int


def _meet(near: Plain, far: Plain, origin: Peer) -> Peer:
    """Where the far end must send. As in ICE, it learns that from a datagram, here an empty one."""
    for _ in range(15):
        near.send(b"", origin)
        if select.select([far.socket], [], [], 2)[0]:
            return far.receive()[1]
    raise LabError("no datagram reached the origin")


def make_call(lab: Lab, client: Host, kind: type[Plain], size: int, seconds: int) -> Call:
    """Its cost includes the visits that play on after it."""
    wire, flows = users.wire_bytes(lab, client), users.flows(lab, client)
    up, down = (Direction(f"{lab.plan.seed} {client.name} {way}", size) for way in ("up", "down"))
    with closing(kind(lab, client)) as near, closing(Plain(lab, lab.plan.origin)) as far:
        origin = (lab.plan.origin.ipv4 if client.ipv4 else lab.plan.origin.ipv6, far.port)
        caller = _meet(near, far, origin)
        began = time.monotonic()
        while (now := time.monotonic() - began) < seconds + LINGER:
            due = len(up.sent) / RATE if len(up.sent) < seconds * RATE else seconds + LINGER
            if now >= due:
                near.send(up.next_payload(), origin)
                far.send(down.next_payload(), caller)
            ready = select.select([near.socket, far.socket], [], [], max(due - now, 0))[0]
            for end, way in ((far, up), (near, down)):
                if end.socket in ready and (payload := end.receive()[0]):
                    way.note(payload)
    users.wait_for_rest(lab, client)
    return Call((up, down), users.wire_bytes(lab, client) - wire, users.flows(lab, client) - flows)


def _lateness(name: str, ours: list[list[float]], direct: list[list[float]]) -> list[Figure]:
    """Both have each user's delays, which count from that user's direct median."""
    def later(by_user: list[list[float]]) -> list[list[float]]:
        usual = [quantile(delays, 0.5) for delays in direct]
        return [[each - base for each in delays] for delays, base in zip(by_user, usual)]

    def in_time(delays: list[float]) -> float:
        return 100 * statistics.mean(each < TARGET_MS for each in delays)

    mine, theirs = list(chain(*later(ours))), list(chain(*later(direct)))
    return [Figure(f"{name}, under {TARGET_MS} ms later", in_time(mine), "%", in_time(theirs),
                   at_least=95),
            Figure(f"{name}, the same for the worst user", min(map(in_time, later(ours))), "%"),
            *(Figure(f"{name}, later by, {rank}", quantile(mine, share), "ms")
              for rank, share in (("median", 0.5), ("p95", 0.95))),
            Figure(f"{name}, lost", 100 * statistics.mean(map(math.isinf, mine)), "%",
                   100 * statistics.mean(map(math.isinf, theirs)))]


def _calls(lab: Lab, size: int, seconds: int) -> list[Figure]:
    def everyone(kind: type[Plain], span: int) -> list[Call]:
        return in_parallel(lambda client: make_call(lab, client, kind, size, span),
                           lab.plan.clients, threads=len(lab.plan.clients))

    def hourly(calls: list[Call], span: int) -> float:
        return statistics.median(call.wire_bytes for call in calls) / span * 3600 / 1e9

    direct_seconds = min(seconds, 5)
    with censor.lifted(lab):
        direct = everyone(Plain, direct_seconds)
    ours = everyone(Proxied, seconds)
    figures = []
    for way, label in enumerate(("up", "down")):
        figures += _lateness(f"{size} bytes {label}", *(
            [call.ways[way].delays_ms() for call in calls] for calls in (ours, direct)))
    return [*figures,
            Figure(f"{size} bytes, changed or repeated",
                   sum(way.wrong for call in ours for way in call.ways), at_most=0),
            Figure(f"{size} bytes, cost", hourly(ours, seconds), "GB/h",
                   hourly(direct, direct_seconds)),
            Figure(f"{size} bytes, flows",
                   statistics.median(call.flows for call in ours) / seconds, "/s")]


def _lone(lab: Lab) -> list[Figure]:
    """One question and its answer, in an association of their own, from a client at rest."""
    def ask(client: Host) -> tuple[float, int]:
        wire, began = users.wire_bytes(lab, client), time.monotonic()
        with closing(Proxied(lab, client)) as near, closing(Plain(lab, lab.plan.origin)) as far:
            far.send(bytes(200), _meet(near, far, (lab.plan.origin.ipv4, far.port)))
            near.receive()
            took = time.monotonic() - began
        users.wait_for_rest(lab, client)
        return took, users.wire_bytes(lab, client) - wire

    times, costs = zip(*in_parallel(ask, lab.plan.clients, threads=len(lab.plan.clients)))
    return [Figure("a lone exchange, median", statistics.median(times), "s"),
            Figure("a lone exchange, cost", statistics.median(costs) / 1e6, "MB")]


def _browsers(lab: Lab, seconds: int, video: bool) -> list[Figure]:
    """One user at a time, since browsers that wait for a core would spoil the times."""
    direct, ours = [], []
    for client in lab.plan.clients:
        with censor.lifted(lab):
            direct.append(browser_call.delays_ms(lab, client, UPLINK, min(seconds, 5), video))
        device.remove_proxy(lab, client)
        with device.folder() as folder:
            device.start(lab, client, folder, "device")
            lab.output(client, ["curl", "-fsS", "-m", 60, f"https://www.{BLOCKED_NAME}/"])
            ours.append(browser_call.delays_ms(lab, client, device.INTERFACE, seconds, video))
            lab.stop(client, "device")
    return [figure for way, label in enumerate(("up", "down")) for figure in _lateness(
        f"WebRTC {label}", *([call[way] for call in calls] for calls in (ours, direct)))]


def _measure(args: Namespace) -> list[Figure]:
    options = Options(clients=args.clients, routes=args.routes, get_only=args.get_only,
                      seed=args.seed)
    with session.running("calls", options) as lab:
        if args.browsers:
            return _browsers(lab, args.seconds, args.browsers == "video")

        def settle(client: Host) -> None:
            """A new client first fetches its decoys' profiles, once for good."""
            users.through_proxy(lab, [client], ["download", "--bytes", 30_000])

        in_parallel(settle, lab.plan.clients, threads=args.clients)
        return [*_lone(lab),
                *(figure for size in args.sizes for figure in _calls(lab, size, args.seconds))]


def main() -> int:
    arguments = parser(__doc__)
    arguments.add_argument("--clients", type=int, default=8)
    arguments.add_argument("--seconds", type=int, default=60, help="of each call")
    arguments.add_argument("--sizes", type=int, nargs="+", default=[100, 1200], metavar="BYTES")
    arguments.add_argument("--routes", default="symmetric")
    arguments.add_argument("--get-only", action="store_true", help="no decoy takes uploads")
    arguments.add_argument("--browsers", choices=("voice", "video"),
                           help="a WebRTC call between two Chromiums, through the whole device")
    args = arguments.parse_args()
    return 0 if report("calls", args.seed, _measure(args)) else 1


if __name__ == "__main__":
    sys.exit(main())
