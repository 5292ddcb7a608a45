"""Tells drawn visits from real ones by record lengths, with no lab.

See docs/design/classifier.md.
"""

import argparse
import re
import shutil
import subprocess
import sys
from pathlib import Path

from lab.classifier import budget, corpus, counts, dataset, scripts
from lab.classifier.capture import Label
from lab.classifier.scripts import Script, marks_of, parse, sheet_of
from lab.errors import LabError
from lab.runtime import run

_MADE_UP_CLIENTS = 48
_SEARCHED_PER_FLOW = 5
_WINDOW_UPDATE = 30
_COUNTED_RECORDINGS = 128


def measure(visits: list[Script]) -> list[dataset.Measured]:
    return dataset.in_processes(
        lambda row: (sheet_of(visits[row]).values(), marks_of(visits[row])), len(visits))


def tell(real: list[dataset.Measured], drawn: list[Script], searched: list[Script], decoy: str,
         listed: int = 0) -> tuple[budget.Share, list[str]]:
    """`searched` are the visits that the censor has drawn itself, if any."""
    flows = [each for pair in zip(real, measure(drawn)) for each in pair]
    labels = [Label(row, str(row // 2 % _MADE_UP_CLIENTS), decoy, "", "", 0)
              for row in range(len(flows))]
    data = dataset.assemble(labels, sheet_of(drawn[0]).names(), flows, 1,
                            {decoy: list(map(marks_of, searched))})
    return budget.measure(data, "", listed)


def real_visits(lines: list[str], persona: str) -> list[Script]:
    """Chromium's window updates go by the clock, so no drawn visit has them before it is played."""
    visits = list(map(parse, lines))
    for visit in visits if persona == "chromium" else ():
        visit["client"] = visit["client"][visit["client"] != _WINDOW_UPDATE]
    return visits


def _drawn(name: str, args: argparse.Namespace, decoy: str, recorded: list[str],
           count: int) -> tuple[list[Script], str]:
    """At most `count` of a design's visits, and what it says of itself."""
    folder, seed = args.folder, args.seed
    design, _, counted = name.partition("+")
    kind, _, *batch = design.split(":")
    if kind == "real":
        return real_visits(recorded[:count], args.persona), ""
    if kind in ("remix", "starter"):
        words: list[object] = ["remix", corpus.profile_of(folder, decoy, recorded), count, seed,
                               *["--starter"] * (kind == "starter")]
    else:
        size = int(batch[0]) if batch else len(recorded)
        batches = [corpus.profile_of(folder, decoy, recorded[at:at + size], at)
                   for at in range(0, len(recorded), size)]
        words = ["shares", count, seed, *["--played"] * (kind == "shares"), "--batches", *batches]
    words += ["--counted", folder / f"{decoy}.{counted}"] if counted else []
    done = subprocess.run([scripts.PROGRAM, *map(str, words)], capture_output=True, text=True)
    if done.returncode != 0:
        raise LabError(f"{name} of {decoy}: {done.stderr.strip()}")
    return list(map(parse, done.stdout.splitlines())), "; ".join(done.stderr.splitlines())


def _score(args: argparse.Namespace) -> None:
    for decoy in args.decoys:
        visits = corpus.visits_to(args.folder, decoy)
        real = measure(real_visits(visits[:args.flows], args.persona))
        # From the far end, so that a design's recordings are the same for any number of flows.
        spare = visits[args.flows:][::-1]
        for name in args.designs:
            if (recordings := int(re.split("[:+]", name)[1])) > len(spare):
                raise LabError(f"{name} needs {recordings} recordings of {decoy}, and {len(spare)}"
                               " are left beside the scored ones: lower --flows, or record more")
            count = len(real) * (1 + _SEARCHED_PER_FLOW * args.search)
            drawn, said = _drawn(name, args, decoy, spare[:recordings], count)
            played = drawn[:len(real)]
            share, lines = tell(real, played, drawn[len(real):], decoy, args.features)
            print(f"{decoy:7}{name:26}{len(played) / recordings:5.1f} flows a recording"
                  f" {share.overall} d² {share.distance:5.2f}  {said}",
                  *(f"\n{line}" for line in lines), flush=True)


def _count(args: argparse.Namespace) -> None:
    """Leaves DECOY.logN, a profile whose counts any design can take."""
    made = {decoy: args.folder / f"{decoy}.log{args.visits}" for decoy in args.decoys}
    for decoy, path in made.items():
        spare = corpus.visits_to(args.folder, decoy)[::-1][:_COUNTED_RECORDINGS]
        shutil.copy(corpus.profile_of(args.folder, decoy, spare), path)
        run([scripts.PROGRAM, "vouch", path])
    counts.count_from_logs(made, args.visits, args.seed)


def _design(name: str) -> str:
    if not re.fullmatch(
            r"((real|remix|starter):[1-9]\d*|(shares|dealt)(:[1-9]\d*){1,2})(\+\w+)?", name):
        raise argparse.ArgumentTypeError(
            f"'{name}' is no design: try real:1000, remix:100+log1000 or dealt:1000:125")
    return name


def main() -> None:
    parser = argparse.ArgumentParser(prog="lab.classifier.offline", description=__doc__)
    commands = parser.add_subparsers(required=True)
    record = commands.add_parser("record", help="make real visits in a lab, and keep them")
    score = commands.add_parser("score", help="tell each design's visits from real ones")
    count = commands.add_parser("count", help="count other visits, for the designs with +logN")
    for command in (record, score, count):
        command.add_argument("--persona", choices=("chromium", "libcurl"), default="chromium")
        command.add_argument("folder", type=Path)
        command.add_argument("decoys", type=lambda text: text.split(","), help="joined by commas")
        command.add_argument("--seed", type=int, default=1)
    record.add_argument("--visits", type=int, default=4200, help="to each decoy")
    record.add_argument("--rate", type=float, default=9, help="visits a second to each")
    record.set_defaults(act=lambda args: corpus.record(
        args.folder, args.decoys, args.visits, args.rate, args.seed, args.persona))
    count.add_argument("--visits", type=int, default=counts.VISITS, help="in each decoy's log")
    count.set_defaults(act=_count)
    score.add_argument("designs", nargs="+", type=_design,
                       metavar="DESIGN:RECORDINGS[:BATCH][+COUNTS]")
    score.add_argument("--flows", type=int, default=3000, help="of each class")
    score.add_argument("--search", action="store_true",
                       help="the censor also looks each flow up in the public profile")
    score.add_argument("--features", type=int, default=0, help="list the strongest so many")
    score.set_defaults(act=_score)
    args = parser.parse_args()
    args.act(args)


if __name__ == "__main__":
    try:
        main()
    except (LabError, OSError, subprocess.CalledProcessError) as error:
        sys.exit(f"offline: {error}")
