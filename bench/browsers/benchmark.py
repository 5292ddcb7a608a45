"""The part of `bench pages` that real browsers play: its arguments, its tours and its figures."""

import json
import math
import sys
import tempfile
from argparse import ArgumentParser, Namespace
from dataclasses import replace
from functools import partial
from pathlib import Path

from bench.affinity import side_by_side
from bench.browsers import corpus, origin, ways
from bench.browsers.drivers import BROWSERS
from bench.browsers.tour import Tour
from bench.report import Figure
from bench.users import Line, quantile, seconds
from lab import profiles
from lab.errors import LabError
from lab.plan import NAMED_LINKS, Options
from lab.runtime import Item, lab_name

_CORES_PER_WAY = 8
_READING_SECONDS = 5, 10
# A page takes so long on the poor link that it gets only the first third of the sites.
_SHARE_OF_SITES = {"good": 1, "poor": 1 / 3}
_MOST_MEDIAN_RATIO = {"five": 2.7, "surveyed": 3, "lasting": 2.5}
_MOST_P99_RATIO = 3
# A host that withholds this share of the cores spoils a load's time. Such loads count all the same.
_STARVED = 0.25


def add_choices(parser: ArgumentParser) -> None:
    """Those that the lab and the model share."""
    group = parser.add_argument_group("real browsers")
    for flag, choices in (("--browsers", [*BROWSERS]), ("--links", [*NAMED_LINKS]),
                          ("--ways", [*ways.WAYS])):
        group.add_argument(flag, nargs="+", choices=choices,
                           default=[each for each in choices if each != "lasting"])
    group.add_argument("--held-out", action="store_const", dest="part", const="held-out",
                       default="tuning", help="load the third that nothing may be tuned on")
    group.add_argument("--users", type=int, default=4, help="for each browser, link and way")


def add_arguments(parser: ArgumentParser) -> None:
    add_choices(parser)
    parser.add_argument("--sites", type=int, help="for browsers: only so many, of two pages each")
    parser.add_argument("--record", type=Path, metavar="FILE",
                        help="keep browsers' requests, for `bench waterfall` and `browser_model`")


def deal(sites: list[Item], link: str, users: int) -> list[list[Item]]:
    """Each user's sites."""
    used = sites[:math.ceil(len(sites) * _SHARE_OF_SITES[link])]
    return [used[user::users] for user in range(min(users, len(used)))]


def _tours(args: Namespace, sites: list[corpus.Site]) -> list[Tour]:
    """The longest first."""
    return [Tour(browser, link, share, _READING_SECONDS)
            for link in sorted(args.links, reverse=True)
            for share in deal(sites, link, args.users) for browser in args.browsers]


def load_time(loads: list[Line], share: float = 0.5) -> float:
    return quantile([seconds(line) for line in loads], share)


def mean(loads: list[Line], key: str) -> float:
    return sum(float(line[key]) for line in loads) / len(loads)


def _figures(way: str, link: str, ours: list[Line], direct: list[Line]) -> list[Figure]:
    def timed(name: str, share: float, most: float | None, *cached: bool) -> Figure:
        mine, theirs = (load_time([line for line in loads if line["cached"] in cached], share)
                        for loads in (ours, direct))
        return Figure(name, mine, "s", theirs if direct else None,
                      ratio_at_most=most if judged else None)

    judged = way in ways.OURS and link == "good" and bool(direct)
    return [
        timed("median", 0.5, _MOST_MEDIAN_RATIO.get(way), False, True),
        timed("median, cold", 0.5, None, False), timed("median, cached", 0.5, None, True),
        timed("p99", 0.99, _MOST_P99_RATIO, False, True),
        Figure("wire a page", mean(ours, "wire") / 1e6, "MB",
               mean(direct, "wire") / 1e6 if direct else None),
        *[Figure("flows a page", mean(ours, "flows"))] * (way in ways.OURS),
        Figure("failed", sum(not line["ok"] for line in ours), f"of {len(ours)}",
               sum(not line["ok"] for line in direct), at_most=0)]


def cells(record: Line, way: str) -> dict[tuple[str, str], list[Line]]:
    """A way's loads, by browser and link."""
    found: dict[tuple[str, str], list[Line]] = {}
    for line in record["ways"].get(way, {}).get("loads", []):
        found.setdefault((line["browser"], line["link"]), []).append(line)
    return dict(sorted(found.items()))


def figures(record: Line) -> list[Figure]:
    direct, found = cells(record, "direct"), []
    for way, result in record["ways"].items():
        for (browser, link), loads in cells(record, way).items() if way != "direct" else ():
            found += [replace(each, name=f"{browser}, {way}, {link} link: {each.name}")
                      for each in _figures(way, link, loads, direct.get((browser, link), []))]
        found += [Figure(f"browsers, {way}: cores {what}", 100 * result[what], "%")
                  for what in ("busy", "stolen") if what in result]
        if starved := sum(line.get("stolen", 0) > _STARVED for line in result["loads"]):
            found.append(Figure(f"browsers, {way}: loads that lost a quarter of the cores", starved,
                                f"of {len(result['loads'])}"))
        found += [Figure(f"browsers, {way}: broke down", 1, at_most=0)] * (not result["loads"])
    return found


def _try_to_measure(way: str, options: Options, folder: Path, tours: list[Tour]) -> Line:
    """A lab that breaks down misses a target, and leaves the other ways their figures."""
    try:
        return ways.measure(way, options, folder, tours)
    except (LabError, TimeoutError) as error:
        print(f"browsers, {way}: {error!r}", file=sys.stderr)
        return {"loads": []}


def measure(args: Namespace) -> list[Figure]:
    sites = corpus.sites(args.seed, args.part, args.sites)
    tours = _tours(args, sites)
    labs = {way: ways.options(way, args.seed, tours, args.client_flags.split())
            for way in args.ways}
    for way in labs.keys() & ways.OURS:
        profiles.learned(lab_name(), labs[way])
    with tempfile.TemporaryDirectory() as folder:
        origin.write(Path(folder), sites, args.seed)
        results = side_by_side([
            (_CORES_PER_WAY, partial(_try_to_measure, way, options, Path(folder), tours))
            for way, options in labs.items()])
    record = {"seed": args.seed, "part": args.part, "ways": dict(zip(labs, results))}
    if args.record:
        args.record.write_text(json.dumps(record))
    return figures(record)
