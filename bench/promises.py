"""Checks P1 to P4 on loaded labs, each under one kind of trouble. See docs/design/promises.md."""

import json
import os
import sys
from argparse import Namespace
from collections import Counter
from functools import partial
from pathlib import Path

from bench.affinity import side_by_side
from bench.promise_runs import figures, parts
from bench.promise_runs.parts import OVERLAPPING, PARTS, Run
from bench.report import parser, report

# A part's place gives its seed, so a new one goes at the end.
_WHOLE_CHECK = [OVERLAPPING, "crashes", "absences", "stalls", "taps", "loss-1", "loss-2",
                "busy-profiles", "dip", *[OVERLAPPING] * 2, *["dip"] * 4]
_WHOLE_CHECK += [part for part in PARTS if part not in _WHOLE_CHECK]
# Each with its seed, and the users of one decoy that it had.
_FAILED_BEFORE = [
    *((OVERLAPPING, seed, 0) for seed in (329965, 550217, 550226, 694813)),
    ("taps", 978635, 0), ("stalls", 425243, 0), ("dip", 267178, 0), ("links", 648225, 0),
    ("absences", 183473, 0), ("taps", 183475, 0), ("loss-2", 183477, 0), (OVERLAPPING, 183481, 0),
    ("pairs", 183488, 0), ("changes", 183489, 0), ("ends", 183490, 0),
    (OVERLAPPING, 371724, 1), ("crashes", 371725, 1), ("absences", 371726, 1),
    ("stalls", 371727, 1), (OVERLAPPING, 371734, 1), ("skew", 371744, 1),
    (OVERLAPPING, 620408, 1), ("stalls", 620411, 1), ("taps", 620412, 1),
    ("busy-profiles", 620415, 1), ("pairs", 620425, 1), ("ends", 620427, 1), ("skew", 620428, 1),
    (OVERLAPPING, 335815, 1), ("crashes", 335816, 1), ("absences", 335817, 1),
    ("stalls", 335818, 1), ("taps", 335819, 1), ("loss-1", 335820, 1), ("loss-2", 335821, 1),
    ("busy-profiles", 335822, 1), (OVERLAPPING, 335824, 1), ("one-tap", 335830, 1),
    (OVERLAPPING, 335825, 1), ("pairs", 335832, 1), ("changes", 335833, 1), ("skew", 335835, 1),
    *((part, seed, 1) for part in ("taps", OVERLAPPING) for seed in (60417, 60418)),
    ("crowd", 582019, 1), ("outages", 582020, 1), ("overload", 582021, 1), ("udp", 582022, 1),
    ("egress", 582023, 1), ("direct", 582025, 1), ("defaults", 582026, 1),
    (OVERLAPPING, 736402, 1), ("taps", 736403, 1),
    *((part, seed, 1) for seed, part in enumerate(_WHOLE_CHECK, 419263)
      if part not in ("absences", "stalls", "dip", "http", "direct")),
    *((_WHOLE_CHECK[seed - first], seed, 1) for first, seeds in (
        (630605, (630605, 630606, 630607, 630608, 630609, 630610, 630611, 630615, 630621, 630622,
                  630625, 630629, 630632, 630633, 630634, 630635, 630637, 630638)),
        (910006, (910007, 910008, 910009, 910010, 910011, 910013, 910015, 910016, 910022, 910023,
                  910024, 910025, 910027, 910028, 910030, 910031, 910032, 910033, 910034, 910038,
                  910039)),
    ) for seed in seeds),
    # Whole checks, of which it was not recorded which parts failed.
    *((part, seed, 1) for first in (814207, 260553, 947118)
      for seed, part in enumerate(_WHOLE_CHECK, first)),
]


def _run(args: Namespace) -> list[Run]:
    """Each lab has its own seed, cores and process, so that none delays another's faults."""
    share = len(os.sched_getaffinity(0)) // args.labs
    fresh = [(part, seed, args.narrow)
             for seed, part in enumerate(args.part or _WHOLE_CHECK, args.seed)]
    return side_by_side([(share, partial(parts.run, *run, args.clients, args.seconds))
                         for run in (_FAILED_BEFORE if args.again else fresh)])


def _load(paths: list[Path]) -> list[Run]:
    return [Run(run["part"], run["seed"], Counter(run["counts"]), run["samples"])
            for path in paths for run in json.loads(path.read_text())]


def main() -> int:
    arguments = parser(__doc__)
    arguments.add_argument("--part", nargs="+", choices=PARTS,
                           help="each runs with the next seed; by default a whole check")
    arguments.add_argument("--again", action="store_true",
                           help="in place of new seeds, the parts and seeds that have failed")
    arguments.add_argument("--seconds", type=float, help="of each part, in place of its own")
    arguments.add_argument("--clients", type=int, default=12)
    arguments.add_argument("--narrow", type=int, default=1, metavar="N",
                           help="further users, each with a gate on the way to one decoy only")
    arguments.add_argument("--labs", type=int, default=1, metavar="N",
                           choices=range(1, 1 + len(os.sched_getaffinity(0))),
                           help="parts at a time, each with a share of the cores")
    arguments.add_argument("--save", type=Path, metavar="FILE", help="the counts, for --sum")
    arguments.add_argument("--sum", type=Path, nargs="+", metavar="FILE",
                           help="report on saved runs together, and run nothing")
    args = arguments.parse_args()
    runs = _load(args.sum) if args.sum else _run(args)
    if args.save:
        args.save.write_text(json.dumps([vars(run) for run in runs]))
    if not args.sum:
        print("The records, and each case that was counted, are in build/promises", file=sys.stderr)
    seeds = [f"{run.part} {run.seed}" for run in runs]
    found = figures.of(runs)
    passed = all(figure.met for figure in found if not figure.name.startswith(figures.GOAL))
    return 0 if report("promises", runs[0].seed, found, seeds=seeds, passed=passed) else 1


if __name__ == "__main__":
    sys.exit(main())
