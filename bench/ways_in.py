"""Times everyday programs through each way into the client, beside Shadowsocks and no proxy.

Every way has a user of its own on the good link. A video that stalls counts as failed.
"""

import sys
import time
from dataclasses import replace
from pathlib import Path

from bench import shadowsocks
from bench.browsers import ways
from bench.everyday import embedder, jobs
from bench.everyday.jobs import JOBS, User
from bench.report import Figure, parser, report
from lab import censor, device, fleet, session, station
from lab.plan import Host
from lab.runtime import CORES, PRODUCT, Lab, in_parallel

# With the scheme by which programs find each. The fourth client has no IPv4, without which apt
# cannot reach a proxy at 127.0.0.1.
_WAYS = {"direct": "", "shadowsocks": "socks5h", "SOCKS": "socks5h", "whole device": "",
         "HTTP": "http", "library": "socks5h"}
_LIBRARY = PRODUCT / "build/lib/librefract.so"
# Most visits of one job are over before the next.
_PAUSE_SECONDS = 6


def _open_way(lab: Lab, way: str, host: Host, folder: Path) -> None:
    if way not in ("SOCKS", "HTTP"):
        device.remove_proxy(lab, host)
    if way == "shadowsocks":
        shadowsocks.start(lab, [host])
    elif way == "whole device":
        device.start(lab, host, folder, "device")
    elif way == "library":
        _, bundle, _, publisher = fleet.client(lab)
        lab.spawn(host, "embedder", [sys.executable, embedder.__file__, _LIBRARY,
                                     folder / "embedded", bundle, publisher, station.PROXY_PORT])
        lab.wait_for(host, "embedder", lambda: lab.listening(host, station.PROXY_PORT))


def _work(user: User, names: list[str]) -> dict[str, float]:
    user.settle_in()
    # A new client first fetches its decoys' profiles, once for good.
    user.web("download", "--bytes", 3_000_000)
    time.sleep(_PAUSE_SECONDS)
    taken = {}
    for name in names:
        time.sleep(_PAUSE_SECONDS)
        taken[name] = JOBS[name](user)
    user.lab.stop(user.host, "tor")
    return taken


def main() -> int:
    arguments = parser(__doc__)
    arguments.add_argument("--station", choices=list(ways.STATIONS), default="five")
    arguments.add_argument("--only", default="", help="the jobs with this in their names")
    args = arguments.parse_args()
    names = [name for name in JOBS if args.only in name]
    options = replace(ways.STATIONS[args.station], seed=args.seed, clients=len(_WAYS),
                      links=("good",))
    with session.running("ways-in", options) as lab, censor.lifted(lab), device.folder() as folder:
        jobs.serve(lab, folder / "work")
        hosts = dict(zip(_WAYS, lab.plan.clients))
        for way, host in hosts.items():
            _open_way(lab, way, host, folder)
        users = [User(lab, hosts[way], folder / "work", scheme) for way, scheme in _WAYS.items()]
        taken = dict(zip(_WAYS, in_parallel(lambda user: _work(user, names), users, threads=CORES)))
    figures = [Figure(f"{name}, {way}", taken[way][name], "s", taken["direct"][name], at_most=120)
               for name in names for way in _WAYS if way != "direct"]
    return 0 if report("ways_in", args.seed, figures) else 1


if __name__ == "__main__":
    sys.exit(main())
