"""What one relay core does, beside HAProxy on the same core. Every byte is checked."""

import json
import math
import sys
import time
from argparse import Namespace
from dataclasses import astuple, dataclass
from typing import Callable

from bench import relay_pages, relay_rig, tape
from bench.relay_cores import Cores, busy_seconds, cpu_seconds
from bench.relay_pages import PagesRig, Step
from bench.relay_rig import Rig
from bench.report import Figure, parser, report
from lab import station
from lab.network import BLOCKED_NAME
from lab.runtime import BIN, in_parallel, run

WARM_UP_SECONDS = 4
SLIP, CLOSE_ENOUGH = 1.1, 1.08
OVERLOADS = (1, 1.5, 3)
# A crowd that fills a core without offloads. Many more would only starve each other of the rest.
CLIENTS = {"bulk": 32, "100k": 10}
WON = 'refract_relay_handoffs_total{outcome="won",reason=""}'
# An allowance, not a bound: that is `max_megabytes`.
BUFFER_PER_TUNNEL = 64 << 10


@dataclass(frozen=True)
class Work:
    """Totals, or what was done between two of them."""

    seconds: float
    busy_seconds: float  # of the measured cores: the program, its system calls and its packets
    tap_seconds: float
    others_seconds: float  # of the average other core
    flows: float
    bytes: float = 0
    fetched: float = 0
    failed: float = 0

    @staticmethod
    def so_far(rig: Rig, **done: float) -> "Work":
        flows = station.metrics(rig.lab, rig.lab.plan.relays[0]).get(WON, 0)
        others = rig.cores.others
        return Work(time.time(), busy_seconds(rig.cores.measured), cpu_seconds(rig.tap_pids),
                    busy_seconds(others) / len(others), flows, **done)

    def __sub__(self, earlier: "Work") -> "Work":
        return Work(*(a - b for a, b in zip(astuple(self), astuple(earlier))))

    @property
    def gbit_s_per_core(self) -> float:
        return self.bytes * 8e-9 / self.busy_seconds


def _usage(name: str, ours: Work, theirs: Work | None = None) -> list[Figure]:
    """These tell whether the program under test was the limit, or the rest of the lab."""
    return [Figure(f"{name}: measured cores busy", ours.busy_seconds / ours.seconds, "cores",
                   theirs.busy_seconds / theirs.seconds if theirs else None),
            Figure(f"{name}: taps", ours.tap_seconds / ours.seconds, "cores"),
            Figure(f"{name}: other cores busy", 100 * ours.others_seconds / ours.seconds, "%",
                   100 * theirs.others_seconds / theirs.seconds if theirs else None)]


def _load(rig: Rig, seconds: int, *arguments: object) -> Work:
    lab, host, job = rig.lab, rig.lab.plan.clients[0], f"load{time.monotonic_ns()}"

    def totals() -> Work:
        lines = lab.log(host, job).read_text().split("\n")[:-1]
        return Work.so_far(rig, **json.loads(next(
            line for line in reversed(lines) if line.startswith("{"))))

    lab.spawn(host, job, [BIN / "bench-relay-load", *arguments,
                          "--seconds", WARM_UP_SECONDS + seconds + 2])
    time.sleep(WARM_UP_SECONDS)
    start = totals()
    time.sleep(seconds)
    work = totals() - start
    lab.stop(host, job)
    return work


def _ours(rig: Rig, args: Namespace, file: str, connections: int, crowds: int) -> Work:
    proxies = relay_rig.start_clients(rig.lab, CLIENTS[file] * crowds)
    return _load(rig, args.seconds, f"http://{BLOCKED_NAME}:{relay_rig.FILE_PORT}/{file}",
                 relay_rig.file_path(rig.lab, file), "--connections", connections * len(proxies),
                 "--proxy", *proxies)


def _both(args: Namespace, file: str, connections: int, offloads: bool) -> tuple[Work, Work]:
    """Ours and HAProxy's. Each has the core to itself."""
    with relay_rig.direct(args.seed, Cores.split(1), file, offloads) as rig:
        lab, relay = rig.lab, rig.lab.plan.relays[0]
        ours = _ours(rig, args, file, connections, crowds=2 if offloads else 1)
        for host in (lab.plan.clients[0], relay):
            in_parallel(lambda job: lab.stop(host, job), lab.jobs(host))
        relay_rig.start_haproxy(lab, rig.cores)
        return ours, _load(rig, args.seconds, f"https://{relay.ipv4}/{file}",
                           relay_rig.file_path(lab, file), "--connections", 8 * connections)


def _compare(name: str, unit: str, runs: tuple[Work, Work], rate: Callable[[Work], float],
             least: float) -> list[Figure]:
    ours, theirs = runs
    return [Figure(name, rate(ours), unit, rate(theirs), ratio_at_least=least),
            Figure(f"{name}: failed fetches", ours.failed, "", theirs.failed, at_most=0),
            *_usage(name, ours, theirs)]


def bulk(args: Namespace) -> list[Figure]:
    return [figure for offloads in (False, True) for figure in _compare(
        f"bulk, offloads {'on' if offloads else 'off'}", "Gbit/s a core",
        _both(args, "bulk", 2, offloads), lambda work: work.gbit_s_per_core, 2)]


def connections(args: Namespace) -> list[Figure]:
    """For us a connection is a whole refracted flow and a whole stream, whichever are fewer."""
    def rate(work: Work) -> float:
        return min(work.fetched, work.flows or work.fetched) / work.busy_seconds

    name, runs = "new 100 KB connections", _both(args, "100k", 8, False)
    return [*_compare(name, "/s a core", runs, rate, 3),
            Figure(f"{name}: flows alone", runs[0].flows / runs[0].busy_seconds, "/s a core")]


def shards(args: Namespace) -> list[Figure]:
    """Each replays the same tape, so they share only the machine's memory and caches."""
    one, many = (tape.replay(args.seed, shards=count)[0] for count in (1, args.shards))
    return [Figure(f"a page on a tape of {one['flows']:,} flows", one["ms_per_page"], "ms"),
            Figure(f"{args.shards} shards against one, on tapes", many["pages_per_second"],
                   "pages/s", one["pages_per_second"],
                   ratio_at_least=6.5 if args.shards == 8 else None)]


def _step(rig: PagesRig, rate: float, newcomers: float = 0) -> Step:
    step = rig.step(rate, newcomers)
    print(step, file=sys.stderr)
    return step


def _holds(step: Step, light: Step) -> bool:
    """A limit that is missed even at a light load, which is reported, may slip by no more."""
    return (step.median_ratio <= max(2, SLIP * light.median_ratio)
            and step.p99_ratio <= 3 and step.wire <= max(2, SLIP * light.wire))


def _search(rig: PagesRig, first: float) -> Step:
    """Raises the load until a limit gives way, and then narrows in on that rate."""
    light = best = _step(rig, first)
    too_much = math.inf
    while too_much > CLOSE_ENOUGH * best.offered:
        guess = best.offered * min(2.5, max(1.15, best.shard_cores ** -1.2))
        step = _step(rig, min(guess, math.sqrt(best.offered * too_much)))
        if _holds(step, light):
            best = step
        else:
            too_much = step.offered
    return best


def _best_of(rig: PagesRig, rates: list[float]) -> Step:
    light = best = _step(rig, rates[0])
    for rate in rates[1:]:
        if not _holds(step := _step(rig, rate), light):
            break
        best = step
    return best


def _page_figures(name: str, best: Step) -> list[Figure]:
    return [Figure(name, best.carried, "/s", at_least=120),
            Figure(f"{name}: mean size", best.page_megabytes, "MB"),
            Figure(f"{name}: failed", best.failed, at_most=0),
            Figure(f"{name}: median", best.median, "s", best.direct_median, ratio_at_most=2),
            Figure(f"{name}: p99", best.p99, "s", best.direct_p99, ratio_at_most=3),
            Figure(f"{name}: wire per useful byte", best.wire, at_most=2),
            Figure(f"{name}: handoffs", best.handoffs_per_page, "a page"),
            Figure(f"{name}: the shard", 1e3 * best.shard_cores / best.carried, "ms a page"),
            Figure(f"{name}: the taps", 1e3 * best.tap_cores / best.carried, "ms a page"),
            Figure(f"{name}: the rest of the lab", best.decoy_cores + best.other_cores, "cores")]


def pages(args: Namespace) -> list[Figure]:
    figures = []
    for taps in args.taps:
        name = f"page loads, {taps} taps"
        with relay_pages.running(args.seed, taps) as rig:
            best = _best_of(rig, args.rates) if args.rates else _search(rig, args.first_rate)
            figures += _page_figures(name, best)
            if not args.rates:
                # Up to 0.55 ms on the backplane, once to the relay and once to the gate.
                figures.append(Figure(f"{name}: gate closed at 80% of that, p99",
                                      _step(rig, 0.8 * best.offered).gate_p99_ms, "ms", at_most=2))
    return figures


def overload(args: Namespace) -> list[Figure]:
    """First the users who have tunnels ask for too much, and then newcomers do."""
    with relay_pages.running(args.seed, args.taps[0]) as rig:
        capacity = args.rates[0] if args.rates else _search(rig, args.first_rate).offered
        rig.prepare(OVERLOADS[-1] * capacity, capacity)
        steps = {f"{times:g}x capacity": _step(rig, times * capacity) for times in OVERLOADS}
        surge = _step(rig, 0.8 * capacity, newcomers=2.2 * capacity)
    steps["3x capacity, with newcomers"] = surge
    peak = max(step.useful_gbit_s for step in steps.values())
    return [figure for name, step in steps.items() for figure in (
        Figure(f"{name}: useful bytes", step.useful_gbit_s, "Gbit/s", peak,
               ratio_at_least=0.9 if name.startswith("3x") else None),
        Figure(f"{name}: p99 of admitted users", step.p99, "s", step.direct_p99,
               ratio_at_most=3 if step is surge else None))]


def room(_: Namespace) -> list[Figure]:
    full = json.loads(run([BIN / "bench-relay-room"]))
    name = f"{full['tunnels']:,} tunnels, {full['flows']:,} flows"
    buffers = full["tunnels"] * BUFFER_PER_TUNNEL
    return [Figure(name, full["bytes"] / 1e9, "GB"),
            Figure(f"{name}, 64 KB buffered a tunnel", (full["bytes"] + buffers) / 1e9, "GB",
                   at_most=4),
            Figure("a new flow when full, against empty", full["last_us"], "us", full["first_us"],
                   ratio_at_most=1.25)]


PARTS: dict[str, Callable[[Namespace], list[Figure]]] = {
    part.__name__: part for part in (pages, overload, bulk, connections, shards, room)
}


def main() -> int:
    arguments = parser(__doc__)
    arguments.add_argument("--only", nargs="+", choices=list(PARTS), default=list(PARTS))
    arguments.add_argument("--seconds", type=int, default=8, help="of each throughput run")
    arguments.add_argument("--taps", type=int, nargs="+", default=[2, 24], help="for pages")
    arguments.add_argument("--first-rate", type=float, default=15, help="a light load of pages")
    arguments.add_argument("--rates", type=float, nargs="+", help="to try, in place of the search")
    arguments.add_argument("--shards", type=int, default=8, help="to set beside one")
    args = arguments.parse_args()
    figures = []
    for part in args.only:
        print(f"measuring {part}", file=sys.stderr)
        figures += PARTS[part](args)
    print("Only the pages cross simulated links; elsewhere those would be the bottleneck.")
    return 0 if report("relay", args.seed, figures) else 1


if __name__ == "__main__":
    sys.exit(main())
