"""The full fleet and ten times its nodes, in the simulator on the real cores."""

import sys
from dataclasses import dataclass

from bench.report import Figure, parser, report
from bench.sim import Counts, section, simulate
from lab.runtime import in_parallel

# The full fleet at its peak.
TAPS, RELAYS, FLOWS_PER_SECOND, REFRACTED_GBPS, HANDSHAKES = 24, 150, 72_000, 115, 600_000
NOTICES = ("Watch", "WatchReply", "Own", "OwnReply", "Release", "ReleaseReply")
HANDOFF = ("Tagged", "Claim", "ClaimReply", "FromClient", "FromDecoy", "Silenced", "Stray")
PINGS = ("Ping", "Pong", "PingRequest")


@dataclass(frozen=True)
class Size:
    taps: int
    groups: int
    relays: int
    users: int
    seconds: int = 3
    handshakes: int = 0
    idle: bool = False
    lingering: bool = False


SIZES = {
    "eighth": Size(3, 1, 19, 40),
    "ungrouped": Size(TAPS, 1, RELAYS, 120),
    "grouped": Size(TAPS, 8, RELAYS, 120),
    "tenfold": Size(10 * TAPS, 80, 10 * RELAYS, 160, seconds=4),
    # The simulator's visits are short, so few users make as many flows as 300,000 real ones.
    "peak": Size(TAPS, 8, RELAYS, 2600, seconds=2, handshakes=HANDSHAKES),
    "flows": Size(TAPS, 8, RELAYS, 21_600, seconds=18, handshakes=HANDSHAKES, lingering=True),
    "tunnels": Size(TAPS, 8, RELAYS, 300_000, seconds=20, idle=True),
}


def run(size: Size, seed: int) -> Counts:
    return simulate("--seed", seed, "--taps", size.taps, "--relays", size.relays, "--groups",
                    size.groups, "--users", size.users, "--busy", size.seconds, "--quiet", 0,
                    "--handshakes", size.handshakes, "--faults", "none", "--loss", 0,
                    *(f"--{kind}" for kind in ("idle", "lingering") if getattr(size, kind)))


def _traffic(name: str, size: Size, counts: Counts) -> list[Figure]:
    def total(unit: str, kinds: tuple[str, ...]) -> int:
        return sum(section(counts, f"{unit} in the last busy second").get(k, 0) for k in kinds)

    def per_flow(request: str) -> float:
        """Releases lag behind watches while the load grows."""
        asked = total("datagrams", (request,))
        return total("bytes", (request, f"{request}Reply")) / asked * size.taps / size.groups

    flows, pings = total("datagrams", ("Tagged",)), total("bytes", PINGS)
    notices = sum(map(per_flow, NOTICES[::2]))
    handoff = total("bytes", HANDOFF) / flows
    scale = size.relays / RELAYS
    control = scale * FLOWS_PER_SECOND * (notices + handoff) + pings
    return [
        Figure(f"{name}: refracted flows", flows, "/s"),
        Figure(f"{name}: notices", notices, "B/flow"),
        Figure(f"{name}: copies and claim", handoff, "B/flow"),
        Figure(f"{name}: pings", 8 * pings / 1e6, "Mbit/s"),
        Figure(f"{name}: control datagrams at each tap",
               total("datagrams", NOTICES + HANDOFF + PINGS) / size.taps, "/s"),
        Figure(f"{name}: control, of the target's refracted bytes",
               100 * 8 * control / (scale * REFRACTED_GBPS * 1e9), "%", at_most=5),
    ]


def figures_of(name: str, counts: Counts) -> list[Figure]:
    size, tunnels = SIZES[name], counts["tunnels at the end"]
    balance = [Figure(f"{name}: most tunnels on a relay", counts["tunnels on the busiest relay"],
                      "", tunnels / size.relays, ratio_at_most=1.3)]
    return [
        Figure(f"{name}: handoffs", counts["handoffs"]),
        Figure(f"{name}: concurrent flows", counts["flows at the end"]),
        Figure(f"{name}: ordinary handshakes", counts.get("background handshakes", 0)),
        *(balance if size.idle else _traffic(name, size, counts)),
        Figure(f"{name}: violations", sum(section(counts, "violation").values()), at_most=0),
    ]


def main() -> int:
    arguments = parser(__doc__)
    arguments.add_argument("--sizes", nargs="+", choices=SIZES, default=list(SIZES)[:4],
                           help="peak and tunnels each take 15 GB and half an hour, and flows "
                                "70 GB and 90 minutes")
    options = arguments.parse_args()
    results = in_parallel(lambda name: run(SIZES[name], options.seed), options.sizes)
    figures = [each for pair in zip(options.sizes, results) for each in figures_of(*pair)]
    return 0 if report("scale", options.seed, figures) else 1


if __name__ == "__main__":
    sys.exit(main())
