"""What one relay core does, beside HAProxy on the same core. Every byte is checked."""

import json
import sys
import time
from argparse import Namespace
from dataclasses import astuple, dataclass
from typing import Callable

from bench import relay_rig, tape
from bench.busy_time import busy_seconds
from bench.relay_capacity import overload, pages
from bench.relay_cores import Cores, cpu_seconds
from bench.relay_rig import Rig
from bench.report import Figure, parser, report
from lab import station
from lab.network import BLOCKED_NAME
from lab.runtime import BIN, in_parallel, run

WARM_UP_SECONDS = 4
# A crowd that fills a core without offloads. Many more would only starve each other of the rest.
CLIENTS = {"bulk": 32, "100k": 24}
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
    arguments.add_argument("--relays", type=int, default=1, help="for pages")
    arguments.add_argument("--shards-each", type=int, default=1, help="of those relays")
    arguments.add_argument("--queue-ms", type=float, default=0, help="on the way to each decoy")
    arguments.add_argument("--persona", choices=("libcurl", "chromium"), default="libcurl")
    arguments.add_argument("--surveyed", action="store_true",
                           help="pages by the surveyed sites, as Chromium")
    arguments.add_argument("--idle-users", type=int, default=0,
                           help="beside the pages, each with a silent connection")
    arguments.add_argument("--first-rate", type=float, default=15, help="a light load of pages")
    arguments.add_argument("--rates", type=float, nargs="+", help="to try, in place of the search")
    arguments.add_argument("--slow", action="store_true",
                           help="pages on the sanitizer build, which is easier to overload")
    arguments.add_argument("--profile", action="store_true",
                           help="say where a page's time goes, which needs perf and costs a little")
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
