"""What stalling machines and a near decoy cost users' pages, and where their time goes.

cells: in the simulator, every machine stalls for 40 ms at a time and 30% of the time, and the
backplane takes 8 ms there and back. relays, taps: those real daemons' hosts stall likewise, on such
a backplane. near: real daemons, with no stalls and a decoy 2.5 ms from the taps.
"""

import sys

from bench import other_product
from bench.report import Figure, parser, report
from bench.stall_runs import figures, real, simulated, tables
from bench.stall_runs.record import Run
from lab import profiles
from lab.plan import Options
from lab.runtime import in_parallel, lab_name
from lab.stalls import Stalls

_CASES = ("cells", "relays", "taps", "near")
# Pages a second. One real shard carries 28, and a stalled one has 70% of its time.
_FULL_RATE, _STALLED_RATE = 30, 10
_NEAR_MS = 2.5
Result = tuple[list[Run], list[Figure]]


def _cells(seed: int, rate: float) -> Result:
    decoys = list(profiles.learned(lab_name(), Options(visits=120)).values())
    other_product.program("bench-design-load")
    kinds = {"cells, calm": None, "cells": Stalls()}
    calm, stalled = in_parallel(lambda name: simulated.summed_up(
        name, rate, simulated.simulate(seed, rate, decoys, kinds[name])), kinds)
    return [calm, stalled], figures.of_cells(stalled, calm)


def _daemons(seed: int, rate: float, victims: list[str]) -> Result:
    """A lab for each, so that no run meets what another left behind."""
    runs = []
    for kind in ("", *victims):
        with real.far_apart(seed, simulated.BACKPLANE_MS) as rig:
            runs.append(real.step(rig, f"{kind} stalled" if kind else "daemons, calm", rate,
                                  getattr(rig.lab.plan, kind) if kind else ()))
    return runs, [figure for run in runs[1:] for figure in figures.of_daemons(run, runs[0])]


def _near(seed: int, rate: float) -> Result:
    with real.near_a_decoy(seed, _NEAR_MS) as rig:
        run = real.step(rig, "near decoy", rate)
    return [run], figures.of_near_decoy(run)


def main() -> int:
    arguments = parser(__doc__)
    arguments.add_argument("--only", nargs="+", choices=_CASES, default=_CASES)
    arguments.add_argument("--rate", type=float, help="pages a second in place of each case's own,"
                           " for a machine with few cores. The targets are for their own")
    args = arguments.parse_args()
    if args.rate is not None and args.rate < 1:
        arguments.error("--rate must be 1 or more")
    results = []
    if "cells" in args.only:
        results.append(_cells(args.seed, args.rate or _FULL_RATE))
    if victims := [kind for kind in ("relays", "taps") if kind in args.only]:
        results.append(_daemons(args.seed, args.rate or _STALLED_RATE, victims))
    if "near" in args.only:
        results.append(_near(args.seed, args.rate or _FULL_RATE))
    runs = [run for some, _ in results for run in some]
    tables.show(runs)
    flaws = [flaw for run in runs for flaw in figures.flaws(run)]
    for flaw in flaws:
        print(f"INVALID: {flaw}")
    found = [*(figure for _, some in results for figure in some), *figures.of_validity(runs)]
    return 0 if report("stalls", args.seed, found, invalid=flaws,
                       offered={run.name: run.offered for run in runs}) else 1


if __name__ == "__main__":
    sys.exit(main())
