"""A lab in which a crowd can fill relays' shards with pages, and one step of load in it."""

import math
import random
import socket
import sys
import time
from collections import Counter, defaultdict
from contextlib import contextmanager, nullcontext
from dataclasses import dataclass, replace
from itertools import accumulate, chain, pairwise, repeat
from typing import Callable, Container, ContextManager, Iterable, Iterator

from bench import crowds, tap_queues
from bench.affinity import confined_to
from bench.busy_time import busy_seconds
from bench.crowds import Crowd, Load
from bench.relay_cores import (Cores, cpu_seconds, pin, set_relay_apart, set_tap_apart,
                               stolen_seconds)
from bench.relay_profile import Profile
from bench.tap_queues import TapCores
from bench.users import quantile
from lab import fleet, lifecycle, links, losses, profiles, station
from lab.errors import LabError
from lab.plan import Options
from lab.routes import Conditions
from lab.runtime import Lab, in_parallel, lab_name
from lab.wiring import BACKPLANE, INTERNET

# Of each step. Pages of the first seconds only fill the shard.
FILLING_SECONDS, COUNTED_SECONDS = 6, 16
_STEP_SECONDS = FILLING_SECONDS + COUNTED_SECONDS
# Getting a tunnel costs a shard about a sixth of what a page does. A relay keeps an unused one for
# 50 s, so all of a step's users must have theirs well within that.
_JOINS_PER_PAGE, _MOST_JOINS_PER_SHARD = 3, 90
# A shard with few tunnels takes new ones only slowly.
_FIRST_JOINS, _FIRST_JOINS_PER_SECOND = 100, 30
_CLIENT_ASKS_FOR, _LONGEST_JOINING = 10, 60
_LONGEST_REST = 8
# A client listens more often for so long after its last message.
_ATTENTIVE_SECONDS = 20
_DIRECT_PER_CORE = 6
_PUNCTUAL = 'refract_relay_lateness_seconds_bucket{le="0.0005"}'
_BURSTS = 'refract_relay_lateness_seconds_bucket{le="+Inf"}'
_CLAIMS = 'refract_relay_claim_seconds_bucket{le="'
_RIG = ("the crowd", "the links", "the origin")
_LATE = 'link_lateness_seconds_bucket{le="'


@dataclass(frozen=True)
class Step:
    """Rates and cores are those of the counted seconds, and waits those of the pages begun then."""

    offered: float
    carried: float
    page_megabytes: float
    useful_gbit_s: float
    failed: int
    median: float
    direct_median: float
    p99: float
    direct_p99: float
    wire: float
    cover_gbit_s: float
    handoffs_per_page: float
    plain_percent: float
    gate_p99_ms: float
    late_percent: float  # of the shards' bursts of packets, by over 0.5 ms
    shard_cores: float
    tap_cores: float
    decoy_cores: float
    other_cores: float
    rig_ms: dict[str, float]  # what a page costs each of the rig's own programs
    stolen_cores: float
    frames_missed: dict[str, int]
    links_late_p99_ms: float
    pages: list[Load]  # the counted ones
    direct: dict[int, Load]  # the same with no station
    handoffs: dict[str, int]  # those that were "won", and the reasons why the others stayed plain

    @property
    def median_ratio(self) -> float:
        return self.median / self.direct_median

    @property
    def p99_ratio(self) -> float:
        return self.p99 / self.direct_p99

    def __str__(self) -> str:
        return (f"{self.offered:.1f} offered, {self.carried:.1f} pages/s of "
                f"{self.page_megabytes:.2f} MB, {self.useful_gbit_s:.2f} Gbit/s in "
                f"{self.cover_gbit_s:.2f} of cover, "
                f"{self.failed} failed; "
                f"median {self.median:.2f} s, {self.median_ratio:.2f}x, "
                f"p99 {self.p99_ratio:.2f}x, wire {self.wire:.2f}, "
                f"{self.handoffs_per_page:.1f} handoffs a page, {self.plain_percent:.1f}% plain, "
                f"gate p99 {self.gate_p99_ms:g} ms, {self.late_percent:.1f}% of packets late; "
                f"cores: shard {self.shard_cores:.2f}, "
                f"taps {self.tap_cores:.2f}, decoys {self.decoy_cores:.2f}, "
                f"others {self.other_cores:.1f}, stolen {self.stolen_cores:.1f}; "
                f"frames missed {self.frames_missed}, "
                f"links up to {self.links_late_p99_ms:g} ms late at p99")


def _sleep_until(when: float) -> None:
    time.sleep(max(0, when - time.time()))


def _p99_ms(done: Counter[str], histogram: str) -> float:
    """The upper bound of the histogram's bucket."""
    buckets = sorted((float(name.removeprefix(histogram)[:-2]), count)
                     for name, count in done.items() if name.startswith(histogram))
    return next((1e3 * bound for bound, count in buckets if count >= 0.99 * buckets[-1][1]),
                math.nan)


class PagesRig:
    """Each step has new users, and user N loads page N. So steps share their direct loads."""

    def __init__(self, lab: Lab, cores: Cores, tap_cores: list[int],
                 decoy_cores: list[int], notes_waits: bool = False) -> None:
        self.lab, self._cores, self._tap_cores = lab, cores, tap_cores
        self._decoy_cores = decoy_cores
        self._crowd = Crowd(lab, notes_waits=notes_waits)
        self._wired = 0
        self.is_profiled = False
        # Each keeps one silent connection open beside the pages.
        self.idle_users = 0
        # If the tap has several, a socket that polls each of its link's queues.
        self.link_queues: list[socket.socket] = []
        self._direct: dict[int, Load] = {}

    def _totals(self) -> Counter[str]:
        lab, plan = self.lab, self.lab.plan
        totals: dict[str, float] = defaultdict(float)
        for relay in plan.relays:
            for name, value in station.metrics(lab, relay).items():
                totals[name] += value
        for part, hosts in zip(_RIG, ([plan.abroad.name], [INTERNET, BACKPLANE],
                                      [plan.origin.name])):
            totals[part] = cpu_seconds(pid for host in hosts for pid in lab.jobs(host).values()
                                       if pid)
        late = links.ask(self.lab, INTERNET)["lateness"]
        totals |= {f"{_LATE}{2**bucket / 1e6}\"}}": count
                   for bucket, count in enumerate(accumulate(late))}
        totals |= {"time": time.time(), "shard": busy_seconds(self._cores.measured),
                   "taps": busy_seconds(self._tap_cores),
                   "decoys": busy_seconds(self._decoy_cores),
                   "others": busy_seconds(self._cores.others), "stolen": stolen_seconds()}
        return Counter(totals)

    def _wire_up(self, users: int) -> None:
        if users > self._wired:
            self._wired = users
            crowds.wire_up(self.lab, Conditions(), range(users))

    def _wait_for_rest(self, rate: float) -> None:
        """Until the visits that are still played out are a small part of a load at that rate."""
        before, deadline = 0, time.time() + _LONGEST_REST
        while (wire := self._crowd.wire_bytes()) - before > rate * 1e5 and time.time() < deadline:
            before = wire
            time.sleep(0.5)

    def _order(self, verb: str, users: list[int], rates: Iterable[float]) -> None:
        """Returns once the last has begun."""
        times = list(accumulate((1 / rate for _, rate in zip(users, rates)),
                                initial=time.time() + 0.3))
        self._crowd.order(verb, zip(users, times))
        _sleep_until(times[-1])

    def _join(self, users: list[int], rate: float) -> None:
        """A busy shard takes no new tunnels, so users get theirs before the step.

        So does one that waits for its core, and a client soon stops asking. It is started again.
        """
        rate_of_joins = min(_JOINS_PER_PAGE * rate,
                            _MOST_JOINS_PER_SHARD * len(self._cores.measured))
        give_up = time.time() + _LONGEST_JOINING
        while users and time.time() < give_up:
            self._order("join", users, chain(repeat(_FIRST_JOINS_PER_SECOND, _FIRST_JOINS),
                                             repeat(rate_of_joins)))
            stops_asking = time.time() + _CLIENT_ASKS_FOR
            while users and time.time() < stops_asking:
                time.sleep(0.2)
                joined = {load.page for load in self._crowd.loads("join")}
                users = [user for user in users if user not in joined]
            if users:
                print(f"{len(users)} users met no relay in {_CLIENT_ASKS_FOR} s", file=sys.stderr)
        time.sleep(1)
        self._wait_for_rest(rate)

    def _start_idlers(self, users: list[int]) -> None:
        if users:
            self._join(users, _MOST_JOINS_PER_SHARD)
            self._order("idle", users, repeat(_MOST_JOINS_PER_SHARD))
            time.sleep(_ATTENTIVE_SECONDS - FILLING_SECONDS)

    def _load_directly(self, pages: int) -> None:
        """Slowly and alone, since a busy lab would make the baseline longer."""
        if new := [page for page in range(pages) if page not in self._direct]:
            self._order("direct", new, repeat(_DIRECT_PER_CORE * len(self._cores.others)))
            time.sleep(2)

    def _arrivals(self, users: list[int], start: float) -> list[tuple[int, float]]:
        draw = random.Random(self.lab.plan.seed + len(users))
        gaps = list(accumulate(draw.expovariate(1) for _ in users))
        return [(user, start + _STEP_SECONDS * gap / gaps[-1]) for user, gap in zip(users, gaps)]

    def step(self, rate: float, newcomers: float = 0, patience: float = 25,
             beside: Callable[[float], ContextManager[object]] = nullcontext) -> Step:
        """Newcomers come on top, with no tunnel yet, and their waits are not judged.

        A load has failed if it has not ended `patience` seconds after the last began. With no
        patience only the rates and the cores of the step mean anything. `beside` is told when the
        counted seconds will begin, and is left when they end.
        """
        counted, count = round(rate * COUNTED_SECONDS), round(rate * _STEP_SECONDS)
        # The counted pages are the same ones in every step, and more.
        users = [*range(counted, count), *range(counted)]
        strangers = list(range(count, count + round(newcomers * _STEP_SECONDS)))
        active = count + len(strangers)
        self._wire_up(active + self.idle_users)
        self._load_directly(counted if patience else 0)
        self._start_idlers(list(range(active, active + self.idle_users)))
        self._join(users, rate)
        wire, missed = self._crowd.wire_bytes(), losses.frames(self.lab)
        start = time.time() + 0.3
        self._crowd.order("page", self._arrivals(users, start))
        for verb in ("join", "page"):
            self._crowd.order(verb, self._arrivals(strangers, start))
        with beside(start + FILLING_SECONDS):
            _sleep_until(start + FILLING_SECONDS)
            before = self._totals()
            profile = (Profile(self.lab.dir / "perf.data", self._cores.measured, self._tap_cores)
                       if self.is_profiled else None)
            _sleep_until(start + _STEP_SECONDS)
            done = self._totals()
        done.subtract(before)
        if profile:
            profile.stop()
        while (sum(load.page < count for load in self._crowd.loads("page")) < count
               and time.time() < start + _STEP_SECONDS + patience):
            time.sleep(0.5)
        if patience:
            self._wait_for_rest(rate)
        self._direct |= {load.page: load for load in self._crowd.loads("direct")}
        step = self._judge(rate + newcomers, range(counted), count, done, before["time"],
                           self._crowd.wire_bytes() - wire, losses.frames(self.lab) - missed)
        self._crowd.restart()
        if profile:
            print(profile.summary(max(1, step.carried * done["time"])), file=sys.stderr)
        return step

    def _judge(self, rate: float, counted: range, users: int, done: Counter[str], since: float,
               wire: int, missed: Counter[str]) -> Step:
        seconds, loads = done["time"], self._crowd.loads("page")
        ended = [load for load in loads if not load.error and since < load.end <= since + seconds]
        by_page = {load.page: load for load in loads}
        pages = [by_page.get(page)
                 or Load("page", page, since, time.time() - since, 0, "unfinished")
                 for page in counted]
        waits = [page.wait for page in pages]
        errors = [by_page[page].error if page in by_page else "unfinished" for page in range(users)]
        # Leaving out a direct load that is still going can only make the limits stricter.
        alone = {page: self._direct[page] for page in counted if page in self._direct}
        direct = [load.seconds for load in alone.values()]
        outcomes = {name: count for name, count in done.items() if "_handoffs_total" in name}
        won = sum(count for name, count in outcomes.items() if '"won"' in name)
        loaded = sum(load.bytes for load in loads)
        failures = Counter(filter(None, errors))
        if cut := self.idle_users + len(self._crowd.loads("chat")) - sum(
                not line.error for line in self._crowd.loads("first line")):
            failures["an idle user's connection"] = cut
        reasons = {name.split('"')[3] or name.split('"')[1]: int(count)
                   for name, count in outcomes.items() if count}
        if failures or won < 0.98 * sum(outcomes.values()):
            print(f"failures: {dict(failures)}; handoffs: {reasons}", file=sys.stderr)
        return Step(
            rate, len(ended) / seconds, loaded / max(1, len(loads)) / 1e6,
            done["refract_relay_useful_bytes_total"] * 8e-9 / seconds, failures.total(),
            quantile(waits, 0.5), quantile(direct, 0.5), quantile(waits, 0.99),
            quantile(direct, 0.99), wire / max(1, loaded),
            done["refract_relay_cover_bytes_total"] * 8e-9 / seconds,
            won / max(1, len(ended)), 100 - 100 * won / max(1, sum(outcomes.values())),
            _p99_ms(done, _CLAIMS), 100 - 100 * done[_PUNCTUAL] / max(1, done[_BURSTS]),
            done["shard"] / seconds, done["taps"] / seconds,
            done["decoys"] / seconds, done["others"] / seconds,
            {part: 1e3 * done[part] / max(1, len(ended)) for part in _RIG},
            done["stolen"] / seconds, dict(missed), _p99_ms(done, _LATE), pages, alone,
            reasons)


@dataclass(frozen=True)
class Layout:
    """The cores of each part of the lab."""

    shards: list[int]
    taps: list[int]
    decoys: list[int]
    # For the far ends of the nodes' wires, which drop frames if they wait a millisecond for a core.
    wires: list[int]
    others: list[int]
    # For a lone tap with several queues. Its daemon then has `taps`.
    queues: TapCores | None = None

    @staticmethod
    def usual(shards: int, taps: int) -> "Layout":
        split = Cores.split(shards)
        cores, parts = split.others, (5, 7 if taps <= 2 else 4, 8)
        ends = [0, *accumulate(round(len(cores) / each) for each in parts), len(cores)]
        decoys, of_taps, wires, others = (cores[start:end] or cores
                                          for start, end in pairwise(ends))
        return Layout(split.measured, of_taps, decoys, wires, others)


@contextmanager
def running(wanted: Options, layout: Layout | None = None, lossless: Container[str] = (),
            notes_waits: bool = False) -> Iterator[PagesRig]:
    """With offloads off, and on split routes unless there is only one tap.

    Each shard has a core of its own, and the taps and the decoys have some. For `lossless`, see
    `set_tap_apart`.
    """
    taps, shards = wanted.taps, wanted.shards
    # Traffic analysis is not judged here, so a small sample of visits will do.
    options = replace(wanted, groups=max(1, taps // 3), clients=1, tap_flows=600_000 // taps,
                      routes="split" if taps > 1 else "symmetric",
                      visits=0 if wanted.surveyed else 120)
    name, layout = f"{lab_name()}-relay", layout or Layout.usual(wanted.relays * shards, taps)
    if len(layout.shards) < wanted.relays * shards:
        raise LabError(f"{wanted.relays * shards} shards need as many cores")
    cores = Cores(layout.shards, layout.others)
    learned = profiles.learned(name, options)
    with lifecycle.cleaned_up(name), confined_to(cores.others):
        lab = lifecycle.make_folder(name, options)
        share = min(math.ceil(len(cores.others) / 2), 8)
        crowds.start_network(lab, share, Conditions())
        with confined_to(layout.decoys):
            lifecycle.start_sites(lab)
        crowds.serve(lab, math.ceil(share / 4))
        relays = {relay: cores.measured[index * shards:][:shards]
                  for index, relay in enumerate(lab.plan.relays)}
        for relay, its_cores in relays.items():
            set_relay_apart(lab, relay, Cores(its_cores, layout.wires))
        link_queues = []
        for tap in lab.plan.taps:
            if layout.queues:
                link_queues = tap_queues.set_up(lab, tap, layout.queues, layout.wires, cores.others)
            else:
                set_tap_apart(lab, tap, Cores(layout.taps, layout.wires), lossless)
        fleet.create(lab, learned)
        with confined_to(layout.taps):
            in_parallel(lambda node: station.launch(lab, node), lab.plan.nodes)
        in_parallel(lambda node: station.wait_ready(lab, node), lab.plan.nodes)
        for relay, its_cores in relays.items():
            pin(lab.pid(relay, station.JOB) or 0, its_cores)
        rig = PagesRig(lab, cores, layout.queues.all if layout.queues else layout.taps,
                       layout.decoys, notes_waits)
        rig.link_queues = link_queues
        yield rig
