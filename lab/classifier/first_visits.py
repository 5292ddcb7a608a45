"""Whether a first visit from an invitation is easier to recognise than one from the bundle.

It scores record lengths, as offline.py does, against real visits that resume no session.
"""

import argparse
import json
import statistics
from pathlib import Path

from lab.classifier import corpus, offline, scripts
from lab.runtime import run

_SEARCHED_PER_FLOW = 5
_SEEDS = (1, 2, 3)
# How many invitations each design has in use.
_DESIGNS = {"the starter": 0, "one link for all": 1, "ten links": 10, "a link for each": 500}


def _drawn(*words: object) -> list[scripts.Script]:
    return list(map(scripts.parse, run([scripts.PROGRAM, *words]).splitlines()))


def compare(decoy: str, profile: Path, real: list[scripts.Script]) -> None:
    """The censor has the bundle and every link, and has drawn visits from them itself."""
    measured, flows = offline.measure(real), len(real)
    for name, links in _DESIGNS.items():
        scores = []
        for seed in _SEEDS:
            drawn = _drawn("first", profile, flows * (1 + _SEARCHED_PER_FLOW), seed,
                           "--links", links)
            scores.append(offline.tell(measured, drawn[:flows], drawn[flows:], decoy)[0]
                          .overall.accuracy)
        print(f"{decoy:9}{flows:4} flows of each class  {name:17}{statistics.mean(scores):5.1f}%"
              f"  ({min(scores):.1f} to {max(scores):.1f})", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(prog="lab.classifier.first_visits", description=__doc__)
    parser.add_argument("folder", type=Path, help="from `offline record`")
    parser.add_argument("decoys", type=lambda text: text.split(","), help="joined by commas")
    parser.add_argument("--recordings", type=int, default=64, help="in each decoy's profile")
    parser.add_argument("--persona", choices=("chromium", "libcurl"), default="chromium")
    args = parser.parse_args()
    for decoy in args.decoys:
        visits = corpus.visits_to(args.folder, decoy)
        first = [line for line in visits[args.recordings:] if not json.loads(line)["resumed"]]
        compare(decoy, corpus.profile_of(args.folder, decoy, visits[:args.recordings]),
                offline.real_visits(first, args.persona))


if __name__ == "__main__":
    main()
