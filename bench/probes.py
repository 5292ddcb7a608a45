"""Whether each of the censor's active probes draws the same reaction from both classes of flow."""

import sys
import time
from collections import Counter
from pathlib import Path
from tempfile import TemporaryDirectory

from bench.report import Figure, parser, report
from lab import links, session
from lab.plan import Options
from lab.probes import trial
from lab.probes.catalogue import PATH_PROBES, PROBES

# For a gate to have counted the first holes.
LEARNING_SECONDS = 20


def describe(reactions: Counter[str]) -> str:
    return " | ".join(f"{count} x {reaction}" for reaction, count in reactions.most_common(4))


def main() -> bool:
    options = parser(__doc__)
    options.add_argument("--seconds", type=float, default=90)
    options.add_argument("--probe", action="append", choices=PROBES, help="all by default")
    args = options.parse_args()
    probes = args.probe or list(PROBES)
    lab_options = Options(clients=12, routes="split", seed=args.seed)
    found: dict[str, trial.Reactions] = {}
    with TemporaryDirectory() as folder:
        given = trial.probed_profiles(lab_options, Path(folder))
        if smooth := [name for name in probes if name not in PATH_PROBES]:
            with session.running("probes", lab_options, given) as lab:
                found |= trial.run(lab, smooth, args.seconds)
        if rough := [name for name in probes if name in PATH_PROBES]:
            with session.running("rough", lab_options, given) as lab:
                with links.changing(lab) as conditions:
                    conditions.rough = True
                trial.browse(lab, LEARNING_SECONDS)
                time.sleep(LEARNING_SECONDS)
                found |= trial.run(lab, rough, args.seconds)
    for name, reactions in found.items():
        print(name + ("   DIFFERS" if reactions.differ() else ""))
        print(f"  ordinary   {describe(reactions.ordinary)}")
        print(f"  refracted  {describe(reactions.refracted)}")
    compared = [name for name, each in found.items() if each.ordinary and each.refracted]
    different = [name for name in compared if found[name].differ()]
    figures = [
        Figure("probes tried on both classes", len({name.split(" (")[0] for name in compared}),
               at_least=len(probes)),
        Figure("ordinary flows probed", sum(each.ordinary.total() for each in found.values())),
        Figure("refracted flows probed", sum(each.refracted.total() for each in found.values())),
        Figure("comparisons", len(compared)),
        Figure("comparisons that differ", len(different), at_most=0),
    ]
    return report("probes", args.seed, figures, different=different)


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
