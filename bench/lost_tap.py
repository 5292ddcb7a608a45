"""What users and the carrier's other traffic get beside a lost tap, with real routers."""

import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from itertools import pairwise
from threading import Event
from typing import Iterator, NamedTuple

from bench import report
from bench.report import Figure
from lab import bystanders, faults, fleet, routers, session, station
from lab.network import BLOCKED_NAME
from lab.plan import WARDEN_MODES, Host, Options
from lab.promises import record, trial
from lab.promises.history import SECOND
from lab.promises.schedule import Fault
from lab.runtime import BIN, Lab, wait_until

# Each fault's repair, and its clause for the judges.
FAULTS = {"power-off": ("boot", "wipe"), "hang": ("boot", "wipe"), "cut": ("heal", "cut"),
          "slow": ("heal", "cut"), "drain": ("resume", "drain")}
_HANDOFFS_WITHIN, _PAGES_WITHIN = 3, 8
# So many pages show that service is back.
_PAGES_AFTER = 20
_PATIENCE_SECONDS = 120
# BFD notices a death after three of its intervals, and the routes get one more to move.
_LOSSES_WITHIN = 4 * Options().bfd_ms / 1000


class Page(NamedTuple):
    start_ns: int
    end_ns: int
    loaded: bool


@dataclass
class Outage:
    fault: Fault
    routed_ns: int = 0  # when all links were in use again
    over_ns: int = 0


@contextmanager
def _browsing(lab: Lab) -> Iterator[list[Page]]:
    """Each client loads page after page. One also downloads, so that flows are always live."""
    pages: list[Page] = []
    is_over = Event()

    def browse(client: Host, path: str, kept: list[Page]) -> None:
        while not is_over.wait(0.1):
            began = time.time_ns()
            done = lab.run(client, ["curl", "-fsS", "-m", _PATIENCE_SECONDS, "-o", "/dev/null",
                                    "-x", station.PROXY, f"https://{BLOCKED_NAME}/{path}"],
                           capture_output=True)
            kept.append(Page(began, time.time_ns(), done.returncode == 0))

    downloader, *readers = lab.plan.clients
    with ThreadPoolExecutor(len(lab.plan.clients)) as pool:
        users = [pool.submit(browse, downloader, "bytes/5000000/a", []),
                 *(pool.submit(browse, client, "", pages) for client in readers)]
        try:
            yield pages
        finally:
            is_over.set()
            for user in users:
                user.result()


def _await_service(pages: list[Page]) -> None:
    since = time.time_ns()
    wait_until(lambda: sum(page.loaded and page.start_ns > since for page in pages) >= _PAGES_AFTER,
               "pages", _PATIENCE_SECONDS)


def _do(lab: Lab, what: str, tap: Host) -> None:
    if what in FAULTS["drain"]:
        lab.output(lab.plan.operator, [BIN / "refractctl", "--fleet", fleet.fleet_file(lab), what,
                                       tap.name])
    else:
        faults.inject(lab, what, tap.name)


def _play(lab: Lab, name: str, tap: Host, seconds: float, pages: list[Page]) -> Outage:
    repair, clause = FAULTS[name]
    outage = Outage(Fault(0, clause, tap.name, seconds, start_ns=time.time_ns()))
    _do(lab, name, tap)
    time.sleep(seconds)
    outage.fault.end_ns = time.time_ns()
    _do(lab, repair, tap)
    wait_until(lambda: all(tap.name in used for used in routers.links_in_use(lab)), "routes",
               _PATIENCE_SECONDS)
    outage.routed_ns = time.time_ns()
    _await_service(pages)
    routers.wait_for_links(lab, lab.plan.taps)
    outage.over_ns = time.time_ns()
    return outage


def _figures(name: str, outages: list[Outage], handoffs: list[int], pages: list[Page],
             lost: list[int]) -> list[Figure]:
    """The worst of each."""
    def of(outage: Outage) -> list[float]:
        start, repair, end = outage.fault.start_ns, outage.fault.end_ns, outage.over_ns
        edges = [start, *(when for when in handoffs if start < when < end), end]
        met = [page for page in pages if start < page.end_ns and page.start_ns < end]
        during = [when for when in lost if start < when < repair]
        return [max(b - a for a, b in pairwise(edges)) / SECOND,
                max(page.end_ns - page.start_ns for page in met) / SECOND,
                sum(not page.loaded for page in met),
                len(during), (during[-1] - during[0]) / SECOND if during else 0,
                sum(repair <= when < end for when in lost), (outage.routed_ns - repair) / SECOND]

    dies = FAULTS[name][1] == "wipe"
    rows = (("longest gap in handoffs", "s", _HANDOFFS_WITHIN),
            ("slowest page", "s", _PAGES_WITHIN), ("pages failed", "", 0),
            ("ordinary datagrams lost", "", None if dies else 0),
            ("lost within", "s", _LOSSES_WITHIN),
            ("lost at the return", "", 0), ("routes back after", "s", None))
    return [Figure(f"{name}: {what}", max(values), unit, at_most=most)
            for (what, unit, most), values in zip(rows, zip(*map(of, outages)))]


def main() -> int:
    parser = report.parser(__doc__)
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=list(FAULTS))
    parser.add_argument("--seconds", type=float, default=15, help="that each fault lasts")
    parser.add_argument("--repeats", type=int, choices=range(1, 11), default=3, metavar="N")
    parser.add_argument("--persona", default=Options().persona)
    parser.add_argument("--warden", choices=(*WARDEN_MODES, "none"), default="drains")
    arguments = parser.parse_args()
    options = Options(taps=3, routed=True, seed=arguments.seed, persona=arguments.persona,
                      warden=arguments.warden.replace("none", ""))
    outages: dict[str, list[Outage]] = {name: [] for name in arguments.faults
                                        if name != "drain" or options.warden == "drains"}
    with session.running("lost-tap", options) as lab:
        with record.watching(lab), bystanders.sending(lab) as missing, _browsing(lab) as pages:
            _await_service(pages)
            for turn in range(arguments.repeats):
                for name, played in outages.items():
                    tap = lab.plan.taps[turn % len(lab.plan.taps)]
                    played.append(_play(lab, name, tap, arguments.seconds, pages))
        schedule = [outage.fault for played in outages.values() for outage in played]
        counts = trial.judge(lab, schedule).counts
        handoffs = sorted(each.owners[1].time_ns
                          for each in record.collect(lab, schedule).handoffs.values()
                          if 1 in each.owners)
    figures = [figure for name, played in outages.items()
               for figure in _figures(name, played, handoffs, pages, sorted(missing.values()))]
    figures += [Figure("handoffs", counts["handoffs"], at_least=1),
                Figure("flows on which the decoy was heard",
                       counts["leak"] + counts["not_hidden_leak"], at_most=0)]
    return 0 if report.report("lost_tap", arguments.seed, figures) else 1


if __name__ == "__main__":
    sys.exit(main())
