"""The lab on several machines: prepare once, run on each at the same time, then judge."""

import argparse
import json
import shutil
import sys
from dataclasses import replace
from pathlib import Path

from bench.fleet_runs import figures
from bench.report import Figure, report
from lab import fleet, lifecycle, profiles
from lab.errors import LabError
from lab.plan import Options
from lab.runtime import lab_name
from bench.spread import breakdown, crash, inventory, judge, machine, phases, pulse
from bench.spread.load import Load


def _inventory(folder: Path) -> inventory.Inventory:
    chosen = json.loads((folder / "options.json").read_text())
    users, split = chosen.pop("users"), chosen.pop("split")
    settings = (f"max_tunnels = {chosen.pop('max_tunnels')}",)
    return inventory.read(folder / "inventory", Options(**chosen, relay_settings=settings), users,
                          split)


def _prepare(args: argparse.Namespace) -> bool:
    args.folder.mkdir(parents=True)
    shutil.copy(args.inventory, args.folder / "inventory")
    chosen = {name: getattr(args, name) for name in
              ("clients", "groups", "routes", "seed", "visits", "users", "max_tunnels", "shards",
               "split")}
    chosen["tap_flows"] = 400_000
    (args.folder / "options.json").write_text(json.dumps(chosen))
    # The edges' ordinary visits are libcurl's whatever the persona, so no machine needs a browser.
    options = replace(_inventory(args.folder).each_edge, persona=args.persona)
    learned = profiles.learned(lab_name(), options)
    with lifecycle.cleaned_up(lab_name()):
        lab = lifecycle.make_folder(lab_name(), options)
        fleet.create(lab, learned)
        shutil.copytree(fleet.fleet_file(lab).parent, args.folder / "fleet")
    return True


def _run(args: argparse.Namespace) -> bool:
    load = Load(args.start, args.seconds, args.warm_up, args.reading, args.rates, args.newcomers,
                args.crash)
    machine.run(_inventory(args.folder), args.address, args.folder / "fleet", load, args.out)
    return True


def _judge(args: argparse.Namespace) -> bool:
    machines = _inventory(args.folder)
    files = [*args.results.rglob(f"*-*/{crash.FAULTS}"), *filter(None, [args.faults])]
    faults = [fault for path in files for fault in judge.read_faults(path)]
    load = phases.Phases(machines, args.results, faults)
    load.print_tables()
    if args.explain:
        start = Load.read(args.results).start
        since, until = (start + second for second in args.explain)
        breakdown.report(machines, args.results, since, until)
        pulse.report(args.results, since, until)
    verdict = judge.judge(machines, args.results, faults)
    found = [*load.figures(), *figures.promises(verdict),
             Figure("datagrams lost between machines", verdict.counts["datagrams_lost"]),
             Figure("flows that miss a packet for that", verdict.counts["lost_between_machines"])]
    return report("spread", machines.each_edge.seed, found)


def main() -> int:
    parser = argparse.ArgumentParser("./run spread", description=__doc__)
    commands = parser.add_subparsers(required=True)

    prepare = commands.add_parser("prepare", help="make the folder that every machine needs")
    prepare.set_defaults(act=_prepare)
    prepare.add_argument("folder", type=Path)
    prepare.add_argument("inventory", type=Path, help="lines of ADDRESS PART...")
    prepare.add_argument("--clients", type=int, default=48, help="on each edge")
    prepare.add_argument("--users", type=int, default=400, help="in each crowd")
    prepare.add_argument("--max-tunnels", type=int, default=20_000,
                         help="of each relay; taps give a few a hundredth of it, then use more")
    prepare.add_argument("--groups", type=int, default=1, help="route groups, up to 64")
    prepare.add_argument("--split", type=float, default=0.25,
                         help="the share of a cell's routes that cross another tap of its group")
    prepare.add_argument("--shards", type=int, default=1, help="of each relay")
    prepare.add_argument("--persona", choices=("libcurl", "chromium"), default="chromium")
    prepare.add_argument("--routes", choices=("symmetric", "split", "mixed"), default="mixed",
                         help="of the edges, and of crowds with no tap on their machine")
    prepare.add_argument("--seed", type=int, default=1)
    prepare.add_argument("--visits", type=int, default=120, help="to learn each profile from")

    run = commands.add_parser("run", help="be one of the machines")
    run.set_defaults(act=_run)
    run.add_argument("folder", type=Path)
    run.add_argument("address", help="this machine's, in the inventory")
    run.add_argument("out", type=Path, help="where its record goes")
    run.add_argument("--start", type=float, required=True, help="Unix time at which load begins")
    run.add_argument("--seconds", type=float, default=120)
    run.add_argument("--warm-up", type=float, default=40,
                     help="seconds before the start, in which each user loads a first page")
    run.add_argument("--crash", type=float, nargs=2, default=[], metavar=("FROM", "TO"),
                     help="a third of the relays have no power between these seconds of the load")
    run.add_argument("--reading", type=float, nargs=2, default=[2, 6], help="between pages")
    run.add_argument("--rates", type=float, nargs="+", default=[10],
                     help="each crowd's pages a second, in phases of equal length")
    run.add_argument("--newcomers", type=float, nargs="+", default=[0],
                     help="likewise, users who start their client and load one page")

    verdict = commands.add_parser("judge", help="check the promises and print the figures")
    verdict.set_defaults(act=_judge)
    verdict.add_argument("folder", type=Path)
    verdict.add_argument("results", type=Path, help="holds every machine's record")
    verdict.add_argument("--explain", type=float, nargs=2, metavar=("FROM", "TO"),
                         help="says where the time went between these seconds of the load")
    verdict.add_argument("--faults", type=Path,
                         help="your own, in lines of wipe|kill|cut|loss|pause HOST START END")

    args = parser.parse_args()
    try:
        return 0 if args.act(args) else 1
    except (LabError, OSError) as error:
        print(f"spread: {error}", file=sys.stderr)
        return 2


if __name__ == "__main__":
    sys.exit(main())
