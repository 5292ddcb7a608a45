"""Scores any two classes of a capture from features that it keeps.

See docs/design/classifier.md.
"""

import argparse
import hashlib
import pickle
import sys
from collections import Counter
from itertools import chain
from pathlib import Path
from typing import NamedTuple

from lab.classifier import budget, dataset, search
from lab.classifier.capture import Capture, tabulate
from lab.classifier.features.marks import Marks
from lab.errors import LabError

_HERE = Path(__file__).parent


class Measurements(NamedTuple):
    flows: list[dataset.Measured]
    drawn: dict[str, list[Marks]]


def measured(folder: Path, capture: Capture) -> Measurements:
    """Kept until the capture, its labels, its profiles or the features' code changes."""
    tables = tabulate(folder)
    sources = [folder / "labels.csv", tables / "flows.bin", _HERE / "flow.py",
               *sorted(_HERE.glob("features/*.py")), *chain(*capture.profiles.values())]
    digest = hashlib.sha256(b"".join(path.read_bytes() for path in sources)).hexdigest()[:12]
    kept = tables / f"features-{digest}.pickle"
    if not kept.exists():
        for stale in tables.glob("features-*"):
            stale.unlink()
        draft = kept.with_suffix(".draft")
        flows = dataset.in_processes(lambda flow: dataset.measure(capture.wire(flow)),
                                     len(capture.labels))
        draft.write_bytes(pickle.dumps((flows, search.drawn_from(capture))))
        draft.rename(kept)
    return Measurements(*pickle.loads(kept.read_bytes()))


def main() -> None:
    parser = argparse.ArgumentParser(prog="lab.classifier.compare", description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("comparisons", nargs="+", metavar="LABEL:LABEL[:FEATURES]",
                        help="FEATURES is `script`, or a pattern such as timing.server")
    parser.add_argument("--features", type=int, default=0, help="list the strongest so many")
    parser.add_argument("--seed", type=int, default=1)
    args = parser.parse_args()

    capture = Capture(args.folder)
    flows, drawn = measured(args.folder, capture)
    for comparison in args.comparisons:
        innocent, suspect, family = (*comparison.split(":", 2), "", "")[:3]
        pairs = dataset.pair_up(capture.labels, suspect, args.seed, innocent)
        if not pairs:
            kinds = Counter(label.kind for label in capture.labels)
            raise LabError(f"no client has both classes of {comparison}; there are {dict(kinds)}")
        labels = [label for pair in pairs for label in pair]
        data = dataset.assemble(labels, dataset.feature_names(capture),
                                [flows[label.flow] for label in labels], args.seed, drawn)
        share, lines = budget.measure(data, budget.pattern_of(family), args.features)
        print(f"{comparison:36} {share}", *(f"\n{line}" for line in lines), flush=True)


if __name__ == "__main__":
    try:
        main()
    except (LabError, OSError) as error:
        sys.exit(f"compare: {error}")
