"""What users wait for their pages when one of three busy relays dies or falls behind.

The daemons are real, and so are the users' client cores. Each user wants pages at random times, and
reloads a failed one after a second. A wait lasts until the page has loaded.
"""

import math
import random
import sys
import threading
import time
from argparse import Namespace
from collections import Counter
from contextlib import contextmanager
from dataclasses import dataclass
from statistics import mean
from typing import Callable, ContextManager, Iterator

from bench import crowds
from bench.crowds import Crowd
from bench.report import Figure, parser, report
from bench.users import quantile
from lab import faults, fleet, lifecycle, links, network, profiles, station, wiring
from lab.plan import Host, Options
from lab.routes import Conditions
from lab.runtime import CORES, PROGRAMS, Lab, in_parallel, lab_name

# Seconds from the fault. The first few of a round only fill the relays.
BEGINS, CALM, AROUND, RECOVERED = -24, (-18, -8), (-4, 10), 10
JOINS_A_SECOND = 25
GAUGES = ("flows", "tunnels", "large_seats", "tunnels_in_line", "pressure")


@dataclass
class Want:
    user: int
    at: float
    loaded: float = math.inf
    reloads: int = 0


@dataclass
class Bed:
    lab: Lab
    crowd: Crowd
    args: Namespace
    draw: random.Random


@contextmanager
def _nothing(_bed: Bed, _relay: Host) -> Iterator[None]:
    yield


@contextmanager
def _kill(bed: Bed, relay: Host) -> Iterator[None]:
    faults.kill(bed.lab, relay)
    yield
    faults.restart(bed.lab, relay)


@contextmanager
def _stall(bed: Bed, relay: Host) -> Iterator[None]:
    """As on a host that withholds most of its time."""
    over = threading.Event()

    def withhold() -> None:
        while not over.wait(0.008):
            faults.pause(bed.lab, relay)
            time.sleep(0.012)
            faults.resume(bed.lab, relay)

    thread = threading.Thread(target=withhold)
    thread.start()
    try:
        yield
    finally:
        over.set()
        thread.join()


FAULTS: dict[str, Callable[[Bed, Host], ContextManager[None]]] = {
    "none": _nothing, "kill": _kill, "stall": _stall}


class Round:
    def __init__(self, bed: Bed, lasts: float) -> None:
        self._bed, args = bed, bed.args
        bed.crowd.restart()
        bed.crowd.order("join", [(user, time.time() + 0.3 + user / JOINS_A_SECOND)
                                 for user in range(args.users)])
        time.sleep(args.users / JOINS_A_SECOND + 3)
        at = time.time()
        self.fault_at = at - BEGINS
        self.wants: dict[int, Want] = {}
        self.flows: list[list[float]] = []
        self.outcomes: Counter[str] = Counter()
        self._handled: set[tuple[int, float]] = set()
        self._counted: dict[tuple[str, str], float] = {}
        while (at := at + bed.draw.expovariate(args.rate)) < self.fault_at + lasts:
            page = bed.draw.randrange(1 << 30)
            self.wants[page] = Want(bed.draw.randrange(args.users), at)
            bed.crowd.order_page(self.wants[page].user, page, at)

    def _look_at_relays(self) -> None:
        lab = self._bed.lab
        alive = {relay.name: station.metrics(lab, relay) for relay in lab.plan.relays
                 if lab.pid(relay, station.JOB)}
        self.flows.append([each.get("refract_relay_flows", 0) for each in alive.values()])
        for relay, metrics in alive.items():
            for name, count in metrics.items():
                if "_handoffs_total" in name:
                    new = count - self._counted.get((relay, name), count)
                    self._counted[relay, name] = count
                    self.outcomes[name.split('"')[3] or name.split('"')[1]] += int(new)
        if self._bed.args.trace:
            print(f"{time.time() - self.fault_at:5.1f}", *(
                f"{gauge} " + " ".join(f"{each.get(f'refract_relay_{gauge}', 0):.3g}"
                                       for each in alive.values()) + ";" for gauge in GAUGES),
                  dict(+self.outcomes), file=sys.stderr)

    def run_until(self, seconds: float) -> None:
        while time.time() < self.fault_at + seconds and (
                seconds <= 0 or any(math.isinf(want.loaded) for want in self.wants.values())):
            time.sleep(max(0, min(1, self.fault_at + seconds - time.time())))
            self._look_at_relays()
            for load in self._bed.crowd.loads("page"):
                want = self.wants[load.page]
                if not load.error:
                    want.loaded = load.end
                elif (load.page, load.start) not in self._handled:
                    self._handled.add((load.page, load.start))
                    want.reloads += 1
                    self._bed.crowd.order_page(want.user, load.page, load.end + 1)

    def wanted(self, begin: float, end: float) -> list[Want]:
        return [want for want in self.wants.values() if begin <= want.at - self.fault_at < end]

    def loaded(self, begin: float, end: float) -> int:
        return sum(begin <= want.loaded - self.fault_at < end for want in self.wants.values())


def _play(bed: Bed, fault: str) -> Round:
    played = Round(bed, bed.args.seconds)
    played.run_until(0)
    played.outcomes.clear()
    busiest = max(zip(played.flows[-1], bed.lab.plan.relays), key=lambda each: each[0])[1]
    with FAULTS[fault](bed, busiest):
        played.run_until(bed.args.seconds + crowds.PATIENCE_SECONDS)
    print(f"{fault}: handoffs {dict(+played.outcomes)}", file=sys.stderr)
    return played


def _limit_flows(bed: Bed) -> None:
    played = Round(bed, 0)
    played.run_until(CALM[0] / 2)
    played.flows.clear()
    played.run_until(0)
    limit = round(mean(mean(each) for each in played.flows) / bed.args.full)
    print(f"max_flows {limit}", file=sys.stderr)
    for relay in bed.lab.plan.relays:
        bed.lab.output("operator", [PROGRAMS / "refractctl", "--fleet", fleet.fleet_file(bed.lab),
                                    "set", relay.name, "max_flows", limit])


def _figures(fault: str, rounds: list[Round], seconds: float) -> list[Figure]:
    def waits(begin: float, end: float) -> list[float]:
        return [want.loaded - want.at for each in rounds for want in each.wanted(begin, end)]

    calm, around, later = waits(*CALM), waits(*AROUND), waits(RECOVERED, seconds)
    lost = [want.loaded - each.fault_at for each in rounds for want in each.wanted(BEGINS, seconds)
            if want.reloads]
    plain = sum((each.outcomes for each in rounds), Counter[str]())
    won = plain.pop("won", 0)
    plain.pop("succeeded", 0)
    return [
        Figure(f"{fault}: pages around it", len(around)),
        Figure(f"{fault}: their median, to calm", quantile(around, 0.5), "s", quantile(calm, 0.5)),
        Figure(f"{fault}: their p99, to calm", quantile(around, 0.99), "s", quantile(calm, 0.99),
               ratio_at_most=2),
        Figure(f"{fault}: pages loaded again", len(lost)),
        Figure(f"{fault}: their median, from the fault", quantile(lost or [0], 0.5), "s"),
        Figure(f"{fault}: pages loaded after {RECOVERED} s, to those wanted",
               sum(each.loaded(RECOVERED, seconds) for each in rounds), "", len(later),
               ratio_at_least=0.9),
        Figure(f"{fault}: their median", quantile(later, 0.5), "s"),
        Figure(f"{fault}: their p99", quantile(later, 0.99), "s"),
        Figure(f"{fault}: flows left plain", 100 * plain.total() / (plain.total() + won), "%"),
    ]


@contextmanager
def _running(args: Namespace) -> Iterator[Bed]:
    options = Options(taps=2, relays=3, clients=1, routes="split", seed=args.seed, visits=120,
                      tap_flows=100_000, persona=args.persona)
    name = f"{lab_name()}-peak"
    learned = profiles.learned(name, options)
    with lifecycle.cleaned_up(name):
        lab = lifecycle.make_folder(name, options)
        network.create(lab)
        crowds.plug_in(lab)
        links.launch(lab, crowds.LINK_FLAGS,
                     dict.fromkeys(crowds.LINK_FLAGS, math.ceil(CORES / 4)))
        conditions = Conditions(backplane_mbit_s=args.backplane, backplane_priority=args.priority)
        links.load(lab, conditions, (
            crowds.joined(wiring.internet(lab.plan, conditions),
                          crowds.table(lab.plan, conditions, range(args.users))),
            wiring.backplane(lab.plan, conditions)))
        lifecycle.start_sites(lab)
        crowds.serve(lab, 1)
        fleet.create(lab, learned)
        in_parallel(lambda node: station.launch(lab, node), lab.plan.nodes)
        in_parallel(lambda node: station.wait_ready(lab, node), lab.plan.nodes)
        yield Bed(lab, Crowd(lab, CORES), args, random.Random(args.seed))


def main() -> int:
    arguments = parser(__doc__)
    arguments.add_argument("--faults", nargs="+", choices=FAULTS, default=["kill"] * 3,
                           help="one for each round")
    arguments.add_argument("--rate", type=float, default=CORES, help="pages a second")
    arguments.add_argument("--users", type=int, default=16 * CORES)
    arguments.add_argument("--seconds", type=float, default=30, help="of load after each fault")
    arguments.add_argument("--full", type=float, default=0,
                           help="sets max_flows, so that the relays use this share of it")
    arguments.add_argument("--backplane", type=float, default=0,
                           help="Mbit/s between each tap and each relay")
    arguments.add_argument("--no-priority", dest="priority", action="store_false",
                           help="it ignores DSCP")
    arguments.add_argument("--persona", choices=("libcurl", "chromium"), default="chromium")
    arguments.add_argument("--trace", action="store_true", help="prints the relays' gauges")
    args = arguments.parse_args()
    rounds: dict[str, list[Round]] = {fault: [] for fault in args.faults}
    with _running(args) as bed:
        if args.full:
            _limit_flows(bed)
        for fault in args.faults:
            rounds[fault].append(_play(bed, fault))
    figures = [figure for fault, played in rounds.items()
               for figure in _figures(fault, played, args.seconds)]
    return 0 if report("peak", args.seed, figures) else 1


if __name__ == "__main__":
    sys.exit(main())
