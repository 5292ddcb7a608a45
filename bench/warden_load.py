"""How many watches a second one warden answers, while the whole fleet's shards report to it."""

import json
import os
import socket
import subprocess
import sys
import tempfile
from pathlib import Path
from threading import Thread

from bench.report import Figure, parser, report
from lab.runtime import BIN, SEALED, run
from lab.throttle import cpu_seconds

_RELAYS, _SHARDS, _GROUPS_RATE = 150, 3, 9000


def _fleet() -> str:
    text = "version = 1\n[station]\nkeys = [1]\n"
    for number in range(1, 4):
        text += (f'[[tap]]\nname = "tap{number}"\nid = {number}\naddress = "127.1.0.{number}"\n'
                 'client_interface = "a"\ndecoy_interface = "b"\nbackplane_interface = "c"\n')
    for number in range(1, 1 + _RELAYS):
        text += (f'[[relay]]\nname = "relay{number}"\nid = {3 + number}\n'
                 f'address = "127.2.0.{number}"\nshards = {_SHARDS}\n')
    return text + ('[[warden]]\nname = "warden"\nid = 200\naddress = "127.3.0.1"\n'
                   'taps = ["tap1", "tap2", "tap3"]\n')


def _hold_first_link(listener: socket.socket) -> None:
    with listener.accept()[0] as warden:
        for order in warden.makefile():
            warden.sendall(b"closed down\n" if order.endswith("tap1\n") else b"open up\n")


def _measure(folder: Path, rates: list[int], seconds: int) -> list[Figure]:
    fleet, figures = folder / "fleet.toml", []
    run([*SEALED, BIN / "refractctl", "--fleet", fleet, "init"])
    fleet.write_text(_fleet())
    run([*SEALED, BIN / "refractctl", "--fleet", fleet, "apply"])
    with socket.socket(socket.AF_UNIX) as listener:
        listener.bind(str(folder / "hook"))
        listener.listen()
        Thread(target=_hold_first_link, args=[listener], daemon=True).start()
        with subprocess.Popen(["unshare", "--net", "sh", "-c", 'ip link set lo up; echo; exec "$@"',
                               "-", "timeout", str((seconds + 10) * len(rates)),
                               BIN / "refract-warden", "--fleet", fleet, "--name", "warden",
                               "--hook", folder / "hook"], stdout=subprocess.PIPE) as limit:
            assert limit.stdout and limit.stdout.readline()
            for rate in rates:
                children = Path(f"/proc/{limit.pid}/task/{limit.pid}/children")
                before = sum(map(cpu_seconds, map(int, children.read_text().split())))
                found = json.loads(run(["nsenter", f"--net=/proc/{limit.pid}/ns/net",
                                        BIN / "bench-warden-load", fleet, rate, seconds]))
                used = cpu_seconds(int(children.read_text())) - before
                figures += [
                    Figure(f"{rate}/s: answered", 100 * found["answered"] / found["asked"], "%",
                           at_least=99.9 if rate <= _GROUPS_RATE else None),
                    Figure(f"{rate}/s: median wait", found["median"], "ms"),
                    Figure(f"{rate}/s: p99 wait", found["p99"], "ms"),
                    Figure(f"{rate}/s: the warden's cores", used / seconds)]
            limit.terminate()
    return figures


def main() -> bool:
    arguments = parser(__doc__)
    arguments.add_argument("--rates", type=int, nargs="+",
                           default=[_GROUPS_RATE, 10 * _GROUPS_RATE])
    arguments.add_argument("--seconds", type=int, default=10)
    options = arguments.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        figures = _measure(Path(folder), options.rates, options.seconds)
    return report("warden_load", options.seed, figures, cores=len(os.sched_getaffinity(0)))


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
