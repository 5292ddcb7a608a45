"""What a page costs a shard's core, on a tape of its inputs at 8,000 flows.

See docs/design/relay.md.
"""

import argparse
import json
import subprocess
import sys
from typing import Any

from lab import profiles
from lab.plan import Options
from lab.runtime import CACHE, RELAY_BIN, lab_name


def replay(seed: int, taps: int = 2, shards: int = 1, repeats: int = 1,
           anew: bool = False) -> list[dict[str, Any]]:
    learned = profiles.learned(lab_name(), Options(visits=120))
    tape = CACHE / f"shard-{seed}-{taps}.tape"
    if anew:
        tape.unlink(missing_ok=True)
    command = [RELAY_BIN / "bench-tape", tape, *learned.values(), "--seed", seed, "--taps", taps,
               "--shards", shards, "--repeats", repeats]
    said = subprocess.run(list(map(str, command)), stdout=subprocess.PIPE, check=True).stdout
    return [json.loads(line) for line in said.splitlines()]


def main() -> int:
    arguments = argparse.ArgumentParser(description=__doc__)
    for name, default in (("seed", 1), ("taps", 2), ("shards", 1), ("repeats", 1)):
        arguments.add_argument(f"--{name}", type=int, default=default)
    arguments.add_argument("--anew", action="store_true", help="after a change to clients or taps")
    for line in replay(**vars(arguments.parse_args())):
        print(", ".join(f"{name} {value:,.2f}" for name, value in line.items()))
    return 0


if __name__ == "__main__":
    sys.exit(main())
