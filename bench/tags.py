"""Whole tag checks per core against libsodium's bare X25519, and the tag's uniformity."""

import json
import statistics
import subprocess
import sys

from bench.report import Figure, parser, report
from lab.runtime import BIN


def main() -> bool:
    arguments = parser(__doc__)
    arguments.add_argument("--tags", type=int, default=1_000_000, help="to test for uniformity")
    options = arguments.parse_args()
    result = json.loads(subprocess.check_output(
        [BIN / "tag-rates", str(options.seed), str(options.tags)]))
    rate = {name: statistics.median(rounds) for name, rounds in result["rates"].items()}
    sodium = rate["libsodium"]
    return report("tags", options.seed, [
        Figure("checks, batches of 32", rate["full"], "/s", sodium, ratio_at_least=10),
        Figure("checks, worst round", min(result["rates"]["full"]), "/s", sodium),
        Figure("checks, batches of 8", rate["eight"], "/s", sodium),
        Figure("checks, two station keys", rate["two_keys"], "/s", rate["full"]),
        Figure("checks, three cores", rate["three_cores"], "/s", 3 * sodium, at_least=600_000),
        Figure("one check alone", 1e6 / rate["single"], "us", 1e6 / sodium),
        Figure("token checks that miss", rate["token"], "/s", sodium),
        Figure("most biased of 512 bits", result["worst_bit"], "sigma", at_most=5),
        Figure("most biased coset", result["worst_coset"], "sigma", at_most=5),
    ], ifma=result["ifma"], tags=options.tags)


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
