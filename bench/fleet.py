"""The whole fleet on one machine: 174 daemons under load and failures.

See docs/results.md.
"""

import sys
from typing import Callable

from bench.fleet_runs import full, soak, surge
from bench.report import Figure, parser, report
from lab.plan import Options


def main() -> int:
    arguments = parser(__doc__)
    arguments.add_argument("--run", choices=("full", "surge", "soak"), nargs="+",
                           default=["full", "surge"])
    arguments.add_argument("--taps", type=int, default=24)
    arguments.add_argument("--relays", type=int, default=150)
    arguments.add_argument("--groups", type=int, default=8, help="route groups")
    arguments.add_argument("--shards", type=int, default=1, help="of each relay")
    arguments.add_argument("--catalogue", type=int, default=0, help="sites to list")
    arguments.add_argument("--clients", type=int, default=16)
    arguments.add_argument("--minutes", type=float, default=30, help="of the soak")
    args = arguments.parse_args()
    runs: dict[str, Callable[[], list[Figure]]] = {
        "full": lambda: full.run(Options(
            seed=args.seed, taps=args.taps, groups=args.groups, relays=args.relays,
            shards=args.shards, clients=args.clients, catalogue=args.catalogue)),
        "surge": lambda: surge.run(args.seed),
        "soak": lambda: soak.run(args.seed, args.minutes),
    }
    figures = [figure for name in args.run for figure in runs[name]()]
    return 0 if report("fleet", args.seed, figures) else 1


if __name__ == "__main__":
    sys.exit(main())
