"""A user's day through the proxy, beside the same day with no censor. Every byte is checked."""

import sys
import time
from argparse import Namespace
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path
from typing import Callable

from bench import frontier, users
from bench.affinity import side_by_side
from bench.browsers import benchmark as browsers
from bench.page_parts import browsing, light_use, newcomers, transfers
from bench.page_parts.beds import BEDS, Trial
from bench.report import Figure, parser, report
from lab import links, profiles, session
from lab.errors import LabError
from lab.plan import MAX_HOSTS, Options
from lab.runtime import CORES, in_parallel, lab_name
from lab.wiring import INTERNET

# So many pages of other sites let a client find its way about a catalogue.
SETTLING_PAGES = 6


@dataclass(frozen=True)
class Part:
    """With fewer cores than these, the links and relays would wait for one."""

    measure: Callable[[Trial], list[Figure]]
    cores: int
    most_clients: int = MAX_HOSTS
    newcomers: bool = False


# The longest first.
PARTS = {part.measure.__name__: part for part in (
    Part(browsing.browsing, 8), Part(browsing.kill, 4), Part(light_use.small_pages, 2, 12),
    Part(newcomers.search, 8, newcomers=True), Part(light_use.talk, 2, 24),
    Part(transfers.bulk, 8, 8), Part(transfers.ssh, 4, 8), Part(light_use.chat, 2, 24),
    Part(transfers.video, 4, 12), Part(newcomers.cold, 4, 12, newcomers=True),
    Part(browsing.crowd, 8, 24))}


def _options(args: Namespace, name: str) -> Options:
    bed = BEDS[name]
    options = Options(taps=2, relays=8, clients=args.newcomers if name == "large" else args.clients,
                      routes=bed.routes, seed=args.seed, catalogue=bed.catalogue,
                      get_only=bed.get_only, surveyed=bed.surveyed, visits=args.visits,
                      client_flags=tuple(args.client_flags.split()))
    return options if bed.surveyed else replace(options, visits=profiles.visits_for(options))


def _settle(trial: Trial) -> None:
    """A new client first finds decoys that work and fetches their profiles, once for good."""
    time.sleep(2)
    if trial.bed.catalogue:
        pages = ["browse", "--pages", SETTLING_PAGES, "--reading", 1, 2, "--seconds", 86400]
        in_parallel(lambda client: users.act(trial.lab, client, pages, seed=trial.args.seed + 1),
                    trial.clients, threads=12)
    in_parallel(lambda client: users.wait_for_rest(trial.lab, client), trial.lab.plan.clients)


def _measure(args: Namespace, bed: str, part: str) -> list[Figure]:
    began = time.monotonic()
    options = _options(args, bed)
    options = replace(options, clients=min(options.clients, PARTS[part].most_clients))
    with session.running(f"{bed}-{part}".replace("_", "-"), options) as lab:
        trial = Trial(lab, BEDS[bed], args)
        if not PARTS[part].newcomers:
            _settle(trial)
        figures = PARTS[part].measure(trial)
        late = links.counters(lab, INTERNET)["late_us_p99"]
    print(f"{bed}, {part} ({time.monotonic() - began:.0f} s on {CORES} cores,"
          f" links late by under {late} us at p99):",
          *(f"{each.name} {each.ours:.3g} ({each.baseline or 0:.3g});" for each in figures),
          file=sys.stderr)
    return [replace(figure, name=f"{bed}: {figure.name}") for figure in figures]


def _try_to_measure(args: Namespace, bed: str, part: str) -> list[Figure]:
    """A lab that breaks down misses a target, and leaves the other parts their figures."""
    try:
        return _measure(args, bed, part)
    except LabError as error:
        print(f"{bed}, {part}: {error}", file=sys.stderr)
        return [Figure(f"{bed}: {part} broke down", 1, at_most=0)]


def _measure_all(args: Namespace) -> list[Figure]:
    jobs = [(bed, part) for part in PARTS if part in args.only for bed in args.beds
            if (bed == "large") == (part == "search")]
    for bed in dict(jobs):
        profiles.learned(lab_name(), _options(args, bed))
    results = side_by_side([(PARTS[part].cores, partial(_try_to_measure, args, bed, part))
                            for bed, part in jobs])
    found = [figure for name in args.beds for (bed, _), figures in zip(jobs, results)
             if bed == name for figure in figures]
    return found + (browsers.measure(args) if "browsers" in args.only else [])


def main() -> int:
    arguments = parser(__doc__)
    arguments.add_argument("--clients", type=int, default=48)
    arguments.add_argument("--pages", type=int, default=5, help="for each user")
    arguments.add_argument("--reading", type=float, nargs=2, default=[5, 60], metavar="SECONDS")
    arguments.add_argument("--visits", type=int, default=0, help="to learn each profile from")
    arguments.add_argument("--newcomers", type=int, default=100, help="to the large catalogue")
    arguments.add_argument("--beds", nargs="+", choices=list(BEDS),
                           default=[name for name, bed in BEDS.items() if not bed.surveyed])
    parts = [*PARTS, "browsers"]
    arguments.add_argument("--only", nargs="+", choices=parts, default=parts)
    arguments.add_argument("--client-flags", default="", help="as in --client-flags='--thrift 1'")
    arguments.add_argument("--frontier", type=Path, metavar="PLOT",
                           help="instead, plot wait against cover for each bed, in a model")
    browsers.add_arguments(arguments)
    args = arguments.parse_args()
    if args.frontier:
        figures = frontier.draw({bed: _options(args, bed) for bed in args.beds if bed != "large"},
                                args.frontier)
    else:
        figures = _measure_all(args)
    return 0 if report("pages", args.seed, figures) else 1


if __name__ == "__main__":
    sys.exit(main())
