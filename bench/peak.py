"""What users wait for their pages when one of three busy relays dies or falls behind.

The daemons are real, and so are the users' client cores. Each user wants pages at random times, and
reloads a failed one after a second. A wait lasts until the page has loaded.
"""

import math
import sys
import threading
import time
from collections import Counter
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from statistics import mean
from typing import Callable, ContextManager, Iterator

from bench.busy_station import Bed, Relays, add_options, plain_percent, running
from bench.crowds import Load
from bench.report import Figure, parser, report
from bench.users import quantile
from lab import faults
from lab.plan import Host
from lab.runtime import CORES, in_background

# Seconds from the fault. The first few of a round only fill the relays.
BEGINS, CALM, AROUND, RECOVERED = -24, (-18, -8), (-4, 10), 10
JOINS_A_SECOND = 25
USERS_PER_CHAT = 8


@dataclass
class Want:
    user: int
    at: float
    loaded: float = math.inf
    reloads: int = 0
    failed: float = math.inf


@contextmanager
def _nothing(_bed: Bed, _relay: Host) -> Iterator[None]:
    yield


@contextmanager
def _kill(bed: Bed, relay: Host) -> Iterator[None]:
    faults.kill(bed.lab, relay)
    yield
    faults.restart(bed.lab, relay)
    bed.place_relays()


@contextmanager
def _silence(bed: Bed, relay: Host) -> Iterator[None]:
    """As after a loss of power: nothing says that it is gone, so its streams wait."""
    faults.pause(bed.lab, relay)
    yield
    faults.restart(bed.lab, relay)
    bed.place_relays()


@contextmanager
def _stall(bed: Bed, relay: Host) -> Iterator[None]:
    """As on a host that withholds most of its time."""
    def withhold(over: threading.Event) -> None:
        while not over.wait(0.008):
            faults.pause(bed.lab, relay)
            time.sleep(0.012)
            faults.resume(bed.lab, relay)

    with in_background(withhold):
        yield


@contextmanager
def _kill_beside_stalls(bed: Bed, relay: Host) -> Iterator[None]:
    with ExitStack() as stalls:
        for other in set(bed.lab.plan.relays) - {relay}:
            stalls.enter_context(_stall(bed, other))
        stalls.enter_context(_kill(bed, relay))
        yield


FAULTS: dict[str, Callable[[Bed, Host], ContextManager[None]]] = {
    "none": _nothing, "kill": _kill, "silence": _silence, "stall": _stall,
    "kill-beside-stalls": _kill_beside_stalls}


class Round:
    def __init__(self, bed: Bed, lasts: float) -> None:
        self._bed, args = bed, bed.args
        bed.crowd.restart()
        bed.crowd.order("join", [(user, time.time() + 0.3 + user / JOINS_A_SECOND)
                                 for user in range(args.users)])
        time.sleep(args.users / JOINS_A_SECOND + 3)
        at = time.time()
        bed.crowd.order("chat", [(user, at + bed.draw.uniform(0, 5))
                                 for user in range(0, args.users, USERS_PER_CHAT)])
        self.fault_at = at - BEGINS
        self.broken_chats: list[Load] = []
        self.wants: dict[int, Want] = {}
        self.relays = Relays(bed)
        self._handled: set[tuple[int, float]] = set()
        while (at := at + bed.draw.expovariate(args.rate)) < self.fault_at + lasts:
            page = bed.draw.randrange(1 << 30)
            self.wants[page] = Want(bed.draw.randrange(args.users), at)
            bed.crowd.order_page(self.wants[page].user, page, at)

    def run_until(self, seconds: float) -> None:
        while time.time() < self.fault_at + seconds and (
                seconds <= 0 or any(math.isinf(want.loaded) for want in self.wants.values())):
            time.sleep(max(0, min(1, self.fault_at + seconds - time.time())))
            self.relays.look(self.fault_at)
            self.broken_chats = self._bed.crowd.loads("chat")
            for load in self._bed.crowd.loads("page"):
                want = self.wants[load.page]
                if not load.error:
                    want.loaded = load.end
                elif (load.page, load.start) not in self._handled:
                    self._handled.add((load.page, load.start))
                    want.reloads += 1
                    want.failed = min(want.failed, load.end)
                    self._bed.crowd.order_page(want.user, load.page, load.end + 1)

    def wanted(self, begin: float, end: float) -> list[Want]:
        return [want for want in self.wants.values() if begin <= want.at - self.fault_at < end]

    def loaded(self, begin: float, end: float) -> int:
        return sum(begin <= want.loaded - self.fault_at < end for want in self.wants.values())


def _play(bed: Bed, fault: str) -> Round:
    played = Round(bed, bed.args.seconds)
    played.run_until(0)
    played.relays.outcomes.clear()
    busiest = max(zip(played.relays.flows[-1], bed.lab.plan.relays), key=lambda each: each[0])[1]
    with FAULTS[fault](bed, busiest):
        played.run_until(bed.args.seconds + bed.args.patience)
    print(f"{fault}: handoffs {dict(+played.relays.outcomes)}", file=sys.stderr)
    return played


def _limit_flows(bed: Bed) -> None:
    played = Round(bed, 0)
    played.run_until(CALM[0] / 2)
    played.relays.flows.clear()
    played.run_until(0)
    limit = round(mean(mean(each) for each in played.relays.flows) / bed.args.full)
    print(f"max_flows {limit}", file=sys.stderr)
    bed.limit_relays("max_flows", limit)


def _figures(fault: str, rounds: list[Round], seconds: float) -> list[Figure]:
    def waits(begin: float, end: float) -> list[float]:
        return [want.loaded - want.at for each in rounds for want in each.wanted(begin, end)]

    calm, around, later = waits(*CALM), waits(*AROUND), waits(RECOVERED, seconds)
    lost = [(want, each.fault_at) for each in rounds for want in each.wanted(BEGINS, seconds)
            if want.reloads]
    failed = [want.failed - fault_at for want, fault_at in lost] or [0]
    reloaded = [want.loaded - fault_at for want, fault_at in lost] or [0]
    errors = [chat.end - each.fault_at for each in rounds for chat in each.broken_chats
              if chat.start < each.fault_at and chat.error != "timed out"]
    hung = sum(chat.error == "timed out" for each in rounds for chat in each.broken_chats)
    return [
        Figure(f"{fault}: pages around it", len(around)),
        Figure(f"{fault}: their median, to calm", quantile(around, 0.5), "s", quantile(calm, 0.5)),
        Figure(f"{fault}: their p99, to calm", quantile(around, 0.99), "s", quantile(calm, 0.99),
               ratio_at_most=2),
        Figure(f"{fault}: pages loaded again", len(lost)),
        Figure(f"{fault}: their median first error, from the fault", quantile(failed, 0.5), "s"),
        Figure(f"{fault}: their median load, from the fault", quantile(reloaded, 0.5), "s"),
        Figure(f"{fault}: pages loaded after {RECOVERED} s, to those wanted",
               sum(each.loaded(RECOVERED, seconds) for each in rounds), "", len(later),
               ratio_at_least=0.9),
        Figure(f"{fault}: their median", quantile(later, 0.5), "s"),
        Figure(f"{fault}: their p99", quantile(later, 0.99), "s"),
        Figure(f"{fault}: chats that broke", len(errors)),
        Figure(f"{fault}: those told within 5 s", sum(error <= 5 for error in errors)),
        Figure(f"{fault}: their median error, from the fault", quantile(errors or [0], 0.5), "s"),
        Figure(f"{fault}: their last", max(errors, default=0), "s", at_most=5),
        Figure(f"{fault}: chats that hung with no error", hung, at_most=0),
        Figure(f"{fault}: flows left plain",
               plain_percent(sum((each.relays.outcomes for each in rounds), Counter[str]())), "%"),
    ]


def main() -> int:
    arguments = parser(__doc__)
    arguments.add_argument("--faults", nargs="+", choices=FAULTS, default=["kill"] * 3,
                           help="one for each round")
    arguments.add_argument("--rate", type=float, default=CORES, help="pages a second")
    arguments.add_argument("--users", type=int, default=16 * CORES)
    arguments.add_argument("--seconds", type=float, default=30, help="of load after each fault")
    arguments.add_argument("--full", type=float, default=0,
                           help="sets max_flows, so that the relays use this share of it")
    add_options(arguments, relays=3)
    args = arguments.parse_args()
    rounds: dict[str, list[Round]] = {fault: [] for fault in args.faults}
    with running(args, args.users) as bed:
        if args.full:
            _limit_flows(bed)
        for fault in args.faults:
            rounds[fault].append(_play(bed, fault))
    figures = [figure for fault, played in rounds.items()
               for figure in _figures(fault, played, args.seconds)]
    return 0 if report("peak", args.seed, figures) else 1


if __name__ == "__main__":
    sys.exit(main())
