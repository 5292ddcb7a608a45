"""A station of real daemons with a crowd before it, for the benchmarks of overload and faults."""

import math
import os
import random
import sys
import time
from argparse import ArgumentParser, Namespace
from collections import Counter
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from typing import Iterator

from bench import crowds
from bench.affinity import confined_to
from bench.crowds import Crowd
from bench.relay_cores import pin
from lab import faults, fleet, lifecycle, profiles, station, throttle
from lab.plan import Options
from lab.routes import Conditions
from lab.runtime import CORES, PROGRAMS, Lab, in_parallel, lab_name

GAUGES = ("flows", "tunnels", "large_seats", "tunnels_in_line", "pressure", "load")


@dataclass
class Bed:
    lab: Lab
    crowd: Crowd
    args: Namespace
    draw: random.Random
    # One for each relay, or none.
    relay_cores: list[int]

    def place_relays(self) -> None:
        for relay, core in zip(self.lab.plan.relays, self.relay_cores):
            pin(self.lab.pid(relay, station.JOB) or 0, [core])

    def limit_relays(self, setting: str, limit: int) -> None:
        for relay in self.lab.plan.relays:
            self.lab.output("operator", [PROGRAMS / "refractctl", "--fleet",
                                         fleet.fleet_file(self.lab), "set", relay.name, setting,
                                         limit])

    def restart_relays(self) -> None:
        for relay in self.lab.plan.relays:
            faults.restart(self.lab, relay)
        self.place_relays()


class Relays:
    """What their metrics have shown."""

    def __init__(self, bed: Bed) -> None:
        self._bed = bed
        self.flows: list[list[float]] = []
        self.outcomes: Counter[str] = Counter()
        self._counted: dict[tuple[str, str], float] = {}

    def look(self, origin: float) -> None:
        lab, news = self._bed.lab, Counter[str]()
        alive = {relay.name: station.metrics(lab, relay) for relay in lab.plan.relays
                 if lab.pid(relay, station.JOB)}
        self.flows.append([each.get("refract_relay_flows", 0) for each in alive.values()])
        for relay, metrics in alive.items():
            for name, count in metrics.items():
                if "_handoffs_total" in name:
                    new = count - self._counted.get((relay, name), count)
                    self._counted[relay, name] = count
                    news[name.split('"')[3] or name.split('"')[1]] += int(new)
        self.outcomes += news
        if self._bed.args.trace:
            print(f"{time.time() - origin:5.1f}", *(
                f"{gauge.split('_')[-1]} "
                + " ".join(f"{round(each.get(f'refract_relay_{gauge}', 0), 2):g}"
                           for each in alive.values()) + ";" for gauge in GAUGES),
                  *(f"{outcome} {count}" for outcome, count in (+news).items()), file=sys.stderr)


def plain_percent(outcomes: Counter[str]) -> float:
    judged = outcomes.total() - outcomes["succeeded"]
    return 100 * (1 - outcomes["won"] / max(judged, 1))


@contextmanager
def running(args: Namespace, users: int) -> Iterator[Bed]:
    options = Options(taps=2, relays=args.relays, clients=1, routes="split", seed=args.seed,
                      visits=120, tap_flows=100_000, persona=args.persona, queue_ms=args.queue_ms)
    name = f"{lab_name()}-peak"
    learned = profiles.learned(name, options)
    cores = sorted(os.sched_getaffinity(0))
    own = cores[-args.relays:] if args.speed else []
    with lifecycle.cleaned_up(name), confined_to(set(cores) - set(own)), ExitStack() as slow:
        lab = lifecycle.make_folder(name, options)
        conditions = Conditions(backplane_mbit_s=args.backplane, backplane_priority=args.priority)
        crowds.start_network(lab, math.ceil(CORES / 4), conditions)
        crowds.wire_up(lab, conditions, range(users))
        lifecycle.start_sites(lab)
        crowds.serve(lab, math.ceil(CORES / 8))
        fleet.create(lab, learned)
        in_parallel(lambda node: station.launch(lab, node), lab.plan.nodes)
        in_parallel(lambda node: station.wait_ready(lab, node), lab.plan.nodes)
        for core in own * (args.speed < 1):
            slow.enter_context(throttle.slowed(core, args.speed))
        bed = Bed(lab, Crowd(lab, patience=args.patience), args, random.Random(args.seed), own)
        bed.place_relays()
        yield bed


def add_options(arguments: ArgumentParser, relays: int) -> None:
    arguments.add_argument("--relays", type=int, default=relays)
    arguments.add_argument("--patience", type=float, default=crowds.PATIENCE_SECONDS,
                           help="seconds after which a user gives a page up")
    arguments.add_argument("--speed", type=float, default=0,
                           help="gives each relay a core of its own, and this share of its time")
    arguments.add_argument("--backplane", type=float, default=0,
                           help="Mbit/s between each tap and each relay")
    arguments.add_argument("--no-priority", dest="priority", action="store_false",
                           help="it ignores DSCP")
    arguments.add_argument("--queue-ms", type=float, default=0,
                           help="what other people's queues add to a round trip to a decoy")
    arguments.add_argument("--persona", choices=("libcurl", "chromium"), default="chromium")
    arguments.add_argument("--trace", action="store_true", help="prints the relays' gauges")
