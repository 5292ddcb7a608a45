"""Real browsers' traces through the real client, in virtual time: `bench pages` within seconds."""

import json
import sys
from argparse import Namespace
from dataclasses import replace
from pathlib import Path

from bench import model
from bench.browsers import benchmark, traces, ways
from bench.browsers.traces import Trace
from bench.report import Figure, parser, report
from bench.users import Line
from lab import profiles
from lab.runtime import lab_name

_TOLERANCE = 0.1


def _tasks(args: Namespace, way: str, browser: str, link: str, sites: list[Trace]) -> list[Line]:
    """Beside a record, all users have its lab's distances. Otherwise each has a lab of its own."""
    options = replace(ways.WAYS[way], seed=args.seed, links=(link,))
    is_ours = way in ways.OURS
    options = options if is_ours else replace(ways.STATIONS["five"], seed=args.seed, links=(link,))
    users = model.users(options, args.rounds * args.users, profiles.learned(lab_name(), options))
    tours = benchmark.deal(sites, link, args.users)
    return [{**(users[0] if args.against else user), "user": user["user"], "activity": "replay",
             "scheduler": "forecast" if is_ours else "direct", "session": {
                 "habits": traces.HABITS[browser] | {
                     "lookup_ms": round(user["round_trip_ms"]) * (way == "direct")},
                 "tour": [page for site in tours[number % len(tours)] for page in site]},
             **({} if args.thrift is None else {"thrift": args.thrift})}
            for number, user in enumerate(users)]


def _play(args: Namespace, sites: dict[str, list[Trace]]) -> Line:
    """A record like the lab's."""
    tasks = [(way, {"browser": browser, "link": link}, task) for way in args.ways
             for browser in args.browsers for link in args.links
             for task in _tasks(args, way, browser, link, sites[browser])]
    record: Line = {"ways": {way: {"loads": []} for way in args.ways}}
    for (way, cell, task), answer in zip(tasks, model.play([task for _, _, task in tasks])):
        lines = answer["lines"]
        record["ways"][way]["loads"] += [
            {**cell, **line, "cached": number % 2 == 1, "flows": sum(answer["flows"]) / len(lines)}
            for number, line in enumerate(lines)]
    return record


def _measures(loads: list[Line]) -> list[float]:
    return [benchmark.load_time(loads), benchmark.mean(loads, "wire") / 1e6,
            benchmark.mean(loads, "flows")]


def _agreement(modelled: Line, lab: Line) -> list[Figure]:
    names = ("median", "s"), ("wire a page", "MB"), ("flows a page", "")
    return [Figure(f"{browser}, {way}, {link} link: {name}", ours, unit, theirs,
                   ratio_at_least=1 - _TOLERANCE, ratio_at_most=1 + _TOLERANCE)
            for way in modelled["ways"]
            for (browser, link), loads in benchmark.cells(modelled, way).items()
            if (real := benchmark.cells(lab, way).get((browser, link)))
            for (name, unit), ours, theirs in zip(names, _measures(loads), _measures(real))
            if theirs]


def main() -> int:
    arguments = parser(__doc__)
    benchmark.add_choices(arguments)
    arguments.add_argument("--rounds", type=int, default=2, help="loads of each page")
    arguments.add_argument("--thrift", type=float)
    arguments.add_argument("--against", type=Path, metavar="RECORD",
                           help="play the pages of `bench pages --record`, and compare with it")
    arguments.add_argument("--keep", action="store_true", help="and store its traces")
    args = arguments.parse_args()
    if args.keep and not args.against:
        arguments.error("--keep goes with --against")
    if not args.against:
        sites = {browser: traces.read(browser, args.part) for browser in args.browsers}
        return 0 if report("browser_model", args.seed, benchmark.figures(_play(args, sites))) else 1
    record = json.loads(args.against.read_text())
    args.seed = record["seed"]
    sites = {browser: traces.of_record(record, browser) for browser in args.browsers}
    for browser, found in sites.items():
        if not found:
            arguments.error(f"{args.against} has no {browser} with Shadowsocks on the good link")
        if args.keep:
            traces.write(found, browser, record["part"])
    return 0 if report("browser_model", args.seed, _agreement(_play(args, sites), record)) else 1


if __name__ == "__main__":
    sys.exit(main())
