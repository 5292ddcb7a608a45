"""One tap at its design load of pages, beside ordinary traffic; and one relay as it gains shards.

It needs a machine of 32 cores to itself. Each step prints how busy each part of the lab was.
"""

import json
import os
import signal
import sys
import time
from argparse import Namespace
from contextlib import contextmanager, nullcontext
from dataclasses import asdict, dataclass, field
from typing import Iterator

from bench import relay_pages, tap_rig
from bench.affinity import confined_to
from bench.part_times import PartTimes, Use
from bench.relay_capacity import MEDIAN, is_within
from bench.relay_cores import shell
from bench.relay_pages import COUNTED_SECONDS, Layout, PagesRig, Step
from bench.report import Figure, parser, report
from bench.tap import HELLOS, SHED, harmed, p99
from bench.tap_queues import TapCores, polled_by_reads
from bench.tap_rig import Result
from lab import fleet, station
from lab.plan import Options
from lab.runtime import BIN, wait_until
from lab.wiring import INTERNET, east_port, west_port

PAGES, LINEAR = 125, 0.85
_WIRE = "wire-w", "wire-e"
_WIRE_SECONDS, _MARGIN = 4, 0.3
_PLAYED = COUNTED_SECONDS + 2 * _MARGIN
_LINK = "the tap's link"
_CARD_DROPS = 'refract_tap_link_drops_total{reason="card"}'


class Ordinary:
    """The trace of `./run bench tap`, through the very queues that the pages take.

    Each link core has a lane, which makes frames, polls the tap's queues and checks what comes out.
    A virtual machine's interrupts would cost more than the delay that is to be measured.
    """

    def __init__(self, rig: PagesRig, cores: TapCores, args: Namespace) -> None:
        self._rig, self._cores, self._args = rig, cores, args
        lab, tap = rig.lab, rig.lab.plan.taps[0]
        self._link = west_port(tap.name), east_port(tap.name)
        queues = f"numtxqueues {len(cores.link)} numrxqueues {len(cores.link)}"
        shell(lab, INTERNET, f"ip link add {_WIRE[0]} {queues} type veth peer {_WIRE[1]} {queues}",
              *(f"ip link set {port} mtu 1600 up" for port in (*_WIRE, *self._link)))
        self._list_a_decoy()
        # With no pages, since the tap's work for them would hold these frames up too.
        self.wire = self.result(self._play("wire", _WIRE, 0, _WIRE_SECONDS))

    def _list_a_decoy(self) -> None:
        """No user has it, since relays would play the trace's made-up timing."""
        lab = self._rig.lab
        with fleet.fleet_file(lab).open("a") as file:
            file.write(tap_rig.DECOY.replace("unused", lab.plan.decoys[0].name))
        for node in lab.plan.nodes:
            os.kill(lab.pid(node, station.JOB) or 0, signal.SIGHUP)
            wait_until(lambda: "applied" in lab.log(node, station.JOB).read_text(), "a reload")
        # Only a decoy that has had a tagged flow costs its frames a lookup.
        self.result(self._play("tags", self._link, 0, 1, tagged=0.01))
        assert station.metrics(lab, lab.plan.taps[0])["refract_tap_watches_total"] > 0

    def _play(self, job: str, ports: tuple[str, str], at: float, seconds: float,
              tagged: float = 0) -> str:
        lab, args = self._rig.lab, self._args
        polls = [f"--poll={queue.fileno()}" for queue in self._rig.link_queues]
        lab.log(INTERNET, job).unlink(missing_ok=True)
        with confined_to(self._cores.link):
            lab.spawn(INTERNET, job, [
                BIN / "tap-replay", "--fleet", fleet.fleet_file(lab), "--west", ports[0],
                "--east", ports[1], "play", "--no-relay", "--tagged", tagged, "--seed", args.seed,
                "--at", f"{at:.3f}", "--seconds", seconds, "--rate", args.frames,
                "--hellos", 1.002 * args.handshakes, "--flows", 1_000_000,
                *(polls if ports == self._link else []), "--cpus", *self._cores.link])
        return job

    @contextmanager
    def playing(self, since: float) -> Iterator[None]:
        """For the counted seconds, and a little longer."""
        lab = self._rig.lab
        self._play("tap", self._link, since - _MARGIN, _PLAYED)
        time.sleep(max(0, since - _MARGIN / 2 - time.time()))
        with polled_by_reads(lab, lab.plan.taps[0]):
            yield

    def result(self, job: str) -> Result:
        lab = self._rig.lab
        wait_until(lambda: not lab.pid(INTERNET, job), "the trace's end")
        last = lab.log(INTERNET, job).read_text().splitlines()[-1]
        if not last.startswith("{"):
            lab.check_running(INTERNET, job)
        lab.forget(INTERNET, job)
        result: Result = json.loads(last)
        return result


@dataclass
class Run:
    """One step of load."""

    step: Step
    uses: dict[str, Use]
    # What the tap's counters gained in the whole step.
    counts: dict[str, float]
    ordinary: Result = field(default_factory=dict)

    def __str__(self) -> str:
        lines = [str(self.step), f"  {'part':24} cores  ms a page  busiest"]
        lines += [f"  {part:24} {use.cores:5.2f} {1e3 * use.cores / self.step.carried:10.1f}"
                  f" {use.busiest:8.0%} of {use.count}" for part, use in self.uses.items()]
        if link := self.ordinary:
            lines += [f"  {harmed(link)} of {link['sent']} ordinary frames harmed; us since sent "
                      f"{link['since_sent']}, since due {link['since_due']}"]
        return "\n".join(lines)


def _run(rig: PagesRig, layout: Layout, rate: float, ordinary: Ordinary | None = None) -> Run:
    lab, tap = rig.lab, rig.lab.plan.taps[0]
    uses: dict[str, Use] = {}
    assert layout.queues
    cores = {"shards": layout.shards, _LINK: layout.queues.link,
             "the tap's backplane": layout.queues.backplane, "the wires": layout.wires,
             "the rest": layout.others}

    @contextmanager
    def watch(since: float) -> Iterator[None]:
        with ordinary.playing(since) if ordinary else nullcontext():
            time.sleep(max(0, since - time.time()))
            times = PartTimes(lab, cores)
            yield
        uses.update(times.uses())

    before = station.metrics(lab, tap)
    step = rig.step(rate, beside=watch)
    run = Run(step, uses, {name: count - before.get(name, 0)
                           for name, count in station.metrics(lab, tap).items()})
    if ordinary:
        run.ordinary = ordinary.result("tap")
        shares = run.ordinary["polling_by_lane"]
        uses[f"cores of {_LINK}"] = Use(sum(shares), max(shares), len(shares))
    print(run, file=sys.stderr, flush=True)
    return run


@contextmanager
def _running(args: Namespace, shards: int) -> Iterator[tuple[PagesRig, Layout]]:
    free = sorted(os.sched_getaffinity(0))
    tap = TapCores.among(free[:-shards] or free, args.link_cores, args.backplane_cores,
                         args.checkers)
    rest = [core for core in free[:-shards] if core not in tap.all] or free
    wires = rest[:args.wire_cores]
    others = rest[args.wire_cores:] or rest
    layout = Layout(free[-shards:], tap.daemon, others, wires, others, tap)
    options = Options(seed=args.seed, taps=1, relays=1, shards=shards, checkers=args.checkers,
                      persona=args.persona)
    with relay_pages.running(options, layout) as rig:
        rig.is_profiled = args.profile
        yield rig, layout


def _best(runs: list[Run]) -> Run:
    """The most that was carried within the limits, or else the lightest load."""
    return max((run for run in runs if is_within(run.step, wire=float("inf"))),
               key=lambda run: run.step.carried, default=runs[0])


def _page_figures(name: str, step: Step) -> list[Figure]:
    return [Figure(f"{name}: failed", step.failed, at_most=0),
            Figure(f"{name}: median", step.median, "s", step.direct_median, ratio_at_most=MEDIAN),
            Figure(f"{name}: plain flows", step.plain_percent, "%")]


def tap(args: Namespace, runs: list[Run]) -> list[Figure]:
    with _running(args, args.tap_shards) as (rig, layout):
        assert layout.queues
        ordinary = Ordinary(rig, layout.queues, args)
        runs += (_run(rig, layout, rate, ordinary) for rate in args.rates)
    best = _best(runs)
    link, wire, counts = best.ordinary, ordinary.wire, best.counts
    shed = sum(counts[f'refract_tap_shed_total{{reason="{reason}"}}'] for reason in SHED)
    return [Figure("tap: verified pages", best.step.carried, "/s", at_least=PAGES),
            *_page_figures("tap", best.step),
            Figure("tap: ordinary handshakes", link["hellos"] / _PLAYED, "/s",
                   at_least=HELLOS),
            Figure("tap: hellos shed", shed, at_most=0),
            Figure("tap: ordinary traffic", link["gbps"], "Gbit/s"),
            Figure("tap: ordinary frames harmed", sum(harmed(run.ordinary) for run in runs),
                   "in all steps", at_most=0),
            Figure("tap: frames lost at its cards", counts[_CARD_DROPS]),
            Figure("tap: ordinary frames' p99", p99(link), "us", p99(wire), at_most=p99(wire) + 50),
            Figure("tap: busy", sum(use.cores for part, use in best.uses.items()
                                    if "tap" in part), "cores")]


def shards(args: Namespace, runs: list[Run]) -> list[Figure]:
    figures, alone = [], 0.0
    for count in args.shards:
        with _running(args, count) as (rig, layout):
            own = [_run(rig, layout, count * rate) for rate in args.each]
        runs += own
        best, name = _best(own).step, f"{count} shards"
        alone = alone or best.carried / count
        figures += [Figure(f"{name}: verified pages, against linear", best.carried, "/s",
                           alone * count, ratio_at_least=LINEAR),
                    *_page_figures(name, best),
                    Figure(f"{name}: busy", 100 * best.shard_cores / count, "%"),
                    Figure(f"{name}: a page", 1e3 * best.shard_cores / best.carried, "ms")]
    return figures


def main() -> bool:
    parts = {"tap": tap, "shards": shards}
    arguments = parser(__doc__)
    add = arguments.add_argument
    add("--only", nargs="+", choices=parts, default=[*parts])
    add("--rates", type=float, nargs="+", default=[80, 105, 130], help="of pages, for the tap")
    add("--tap-shards", type=int, default=4, help="of the relay that serves those")
    add("--handshakes", type=float, default=HELLOS, help="ordinary ones a second")
    add("--frames", type=float, default=200_000, help="ordinary ones a second, with those")
    add("--link-cores", type=int, default=3, help="each with a queue of either link port")
    add("--backplane-cores", type=int, default=4, help="each with a queue of that port")
    add("--checkers", type=int, default=tap_rig.CHECKERS, help="each with a core")
    add("--wire-cores", type=int, default=4, help="for the far ends of the nodes' cables")
    add("--shards", type=int, nargs="+", default=[1, 2, 4], help="to compare")
    add("--each", type=float, nargs="+", default=[24, 29, 34], help="pages a second for each")
    add("--persona", choices=("libcurl", "chromium"), default="chromium")
    add("--profile", action="store_true", help="say where a page's time goes, which needs perf")
    args = arguments.parse_args()
    runs: dict[str, list[Run]] = {part: [] for part in args.only}
    figures = [figure for part in args.only for figure in parts[part](args, runs[part])]
    return report("one_node", args.seed, figures,
                  uses={part: [{name: asdict(use) for name, use in run.uses.items()} for run in its]
                        for part, its in runs.items()})


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
