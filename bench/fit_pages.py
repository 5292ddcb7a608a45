"""Fits the client's page forecast in virtual time, and rewrites its weights. Build again after it.

It starts from the present weights. `network` learns what follows each forecast, in about a minute
on 8 cores. `dials` learns what waiting is worth, at about 10 s a step.
"""

import random
import sys
import tempfile
from dataclasses import replace
from pathlib import Path

import numpy

from bench import model
from bench.page_fit import dials, network, weights
from bench.page_fit.crowd import Crowd
from bench.page_fit.weights import Weights
from bench.report import parser

# No user's samples outweigh the others'.
_MOST_SAMPLES = 900


def _fit_network(present: Weights, crowd: Crowd, seed: int) -> Weights:
    """Demand comes sooner where it is met sooner, so the users' thrifts differ."""
    dice = random.Random(seed)
    users = [user for _, user in crowd.browsing(6)] + crowd.others(3)
    with tempfile.TemporaryDirectory() as folder:
        files = [Path(folder, str(number)) for number in range(len(users))]
        model.play([{**user, "weights": present.for_model(), "samples": str(file),
                     "thrift": 0.8 * 5**-dice.random()} for user, file in zip(users, files)])
        samples = [numpy.fromfile(file, numpy.float32).reshape(-1, network.COLUMNS)
                   for file in files]
    hidden, sums = network.fit(
        numpy.vstack([each[::len(each) // _MOST_SAMPLES + 1] for each in samples]), seed)
    return replace(present, hidden=hidden, sums=sums)


def main() -> int:
    arguments = parser(__doc__)
    arguments.add_argument("parts", nargs="+", choices=["network", "dials"], help="in this order")
    arguments.add_argument("--steps", type=int, default=100, help="for the dials")
    args = arguments.parse_args()
    crowd, fitted = Crowd(args.seed), weights.read()
    for part in args.parts:
        for fitted in ([_fit_network(fitted, crowd, args.seed)] if part == "network" else
                       dials.fit(fitted, crowd, args.steps, args.seed)):
            weights.write(fitted)
    print(f"Wrote {weights.SOURCE}, with seed {args.seed}.")
    return 0


if __name__ == "__main__":
    sys.exit(main())
