"""New clients on mixed routes: how soon a scanned invitation gives them a page, and the bundle."""

import json
import math
import statistics
import sys
import time
from collections import Counter
from dataclasses import dataclass
from functools import partial

from bench.report import Figure, parser, report
from bench.users import quantile
from lab import fleet, invitations, session, station
from lab.plan import Host, Options
from lab.runtime import Lab, in_parallel

PATIENCE_SECONDS = 10
_AT_ONCE = 4


@dataclass
class Newcomer:
    page: float = math.inf
    bundle: float = math.inf
    # That ended before it had any other visits than those it was given.
    first_visits: int = 0


def _arrive(lab: Lab, client: Host, text: str, publisher: str, awaits_bundle: bool) -> Newcomer:
    state, seen, began = invitations.uninstall(lab, client), Newcomer(), time.monotonic()
    invitations.start(lab, client, text, "--publisher", publisher)
    page = ["curl", "-fsS", "-m", PATIENCE_SECONDS, "-x", station.PROXY, "https://blocked.example/"]
    if "The Varnia Courier" in lab.run(client, page, capture_output=True, text=True).stdout:
        seen.page = time.monotonic() - began
        while time.monotonic() < began + 3 * PATIENCE_SECONDS and awaits_bundle:
            if invitations.has_bundle(lab, client):
                seen.bundle = time.monotonic() - began
                break
            time.sleep(0.05)
    shared = min((each.stat().st_mtime_ns for each in state.glob("profiles/*.visits")), default=0)
    lab.stop(client, station.JOB)
    flows = list(map(json.loads, station.flow_log(lab, client).read_text().splitlines()))
    seen.first_visits = sum(flow["start_ns"] < shared for flow in flows)
    if seen.page > PATIENCE_SECONDS:
        print(f"{client.name} had no page:",
              dict(Counter(f"{flow['decoy']} {flow['outcome']}" for flow in flows)),
              lab.log(client, station.JOB).read_text()[-300:], file=sys.stderr)
    return seen


def _figures(way: str, seen: list[Newcomer], least: float | None) -> list[Figure]:
    served = [each for each in seen if each.page <= PATIENCE_SECONDS]
    pages = [each.page for each in served]
    visits = [float(each.first_visits) for each in served if each.first_visits] or [math.nan]
    return [
        Figure(f"{way}: a page within {PATIENCE_SECONDS} s", 100 * len(served) / len(seen),
               f"% of {len(seen)}", at_least=least),
        Figure(f"{way}: median time to it", statistics.median(pages), "s"),
        Figure(f"{way}: 95th percentile", quantile(pages, 0.95), "s"),
        Figure(f"{way}: median visits before the first share", statistics.median(visits), ""),
    ]


def main() -> bool:
    options = parser(__doc__)
    options.add_argument("--clients", type=int, default=40)
    options.add_argument("--rounds", type=int, default=3, help="each with a new link")
    options.add_argument("--decoys", type=int, default=3, help="in each link")
    options.add_argument("--five", action="store_true", help="the lab's own sites, not surveyed")
    args = options.parse_args()
    bed = partial(Options, persona="chromium", visits=120) if args.five else partial(
        Options, surveyed=True)
    with session.running("invited", bed(clients=args.clients, routes="mixed",
                                        seed=args.seed)) as lab:
        clients, publisher = lab.plan.clients, str(fleet.client(lab)[-1])
        in_parallel(partial(invitations.uninstall, lab), clients)
        bundled = in_parallel(lambda client: _arrive(
            lab, client, str(fleet.bundle_file(lab)), publisher, False), clients, _AT_ONCE)
        invited: list[Newcomer] = []
        lengths: list[int] = []
        for _ in range(args.rounds):
            links = {client: invitations.scanned(lab, client.name, "--decoys", args.decoys)
                     for client in clients}
            lengths += map(len, links.values())
            invited += in_parallel(lambda client: _arrive(
                lab, client, links[client], publisher, True), clients, _AT_ONCE)
    fetched = [each.bundle for each in invited if each.page <= PATIENCE_SECONDS]
    return report("invitations", args.seed, [
        Figure("median link", statistics.median(lengths), "characters"),
        Figure("longest link", max(lengths), "characters"),
        *_figures("link", invited, 95),
        Figure("link: median time to the bundle", statistics.median(fetched), "s"),
        Figure("link: longest", max(fetched), "s"),
        *_figures("bundle", bundled, None)])


if __name__ == "__main__":
    sys.exit(not main())
