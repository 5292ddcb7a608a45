"""What one visitor's connections to each --lasting site are like. No tap or relay takes part."""

import sys
from collections import defaultdict

from bench import report
from bench.report import Figure
from lab import session
from lab.capture import Recorder
from lab.pcap import FlowKey, Segment, segments
from lab.plan import LASTING_DECOYS, Host, Options
from lab.runtime import CORES, ROOT, Lab, in_parallel
from lab.traffic.assets import issuer_file


def _visit(lab: Lab, site: Host, seconds: int) -> list[Figure]:
    client, path = lab.plan.clients[0], lab.dir / f"{site.name}.pcap"
    recorder = Recorder(lab, client, path, snaplen=128, only=f"host {site.ipv4}")
    done = lab.run(client, [sys.executable, "-m", "lab.traffic.lasting.visitor", issuer_file(),
                            site.name, seconds], cwd=ROOT)
    recorder.stop()
    flows: dict[FlowKey, list[Segment]] = defaultdict(list)
    with path.open("rb") as stream:
        for segment in segments(stream):
            if segment.length:
                flows[segment.flow].append(segment)
    figures = [Figure(f"{site.name}: visits that worked", done.returncode == 0, at_least=1),
               Figure(f"{site.name}: connections", len(flows))]
    for word, from_client in (("up", True), ("down", False)):
        most = max(sum(each.length for each in flow if each.from_client == from_client)
                   for flow in flows.values())
        figures.append(Figure(f"{site.name}: most {word} on one", most / 1e3, "KB"))
    busy = max(len({each.time_ns // 10**9 for each in flow}) for flow in flows.values())
    return [*figures, Figure(f"{site.name}: most seconds with data on one", busy, "s")]


def main() -> bool:
    parser = report.parser(__doc__)
    parser.add_argument("--sites", nargs="+", choices=LASTING_DECOYS, default=LASTING_DECOYS)
    parser.add_argument("--seconds", type=int, default=60, help="for which a visitor stays")
    args = parser.parse_args()
    options = Options(clients=1, seed=args.seed, lasting=True, decoys=tuple(args.sites),
                      product=False)
    with session.running("lasting", options) as lab:
        figures = in_parallel(lambda site: _visit(lab, site, args.seconds), lab.plan.decoys, CORES)
    return report.report("lasting", args.seed, sum(figures, []))


if __name__ == "__main__":
    sys.exit(not main())
