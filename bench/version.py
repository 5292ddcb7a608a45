"""Times the checkout in the working folder, of any age, through its own `./run lab` commands.

To compare two versions, run this one file in each checkout in turn. It prints a line of JSON.
Its arguments are a seed and a kind of routes, which are 1 and symmetric unless given.
"""

import json
import math
import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

CLIENTS, DOWNLOAD, UPLOAD = 12, 10_000_000, 3_000_000
SEED, ROUTES = sys.argv[1:] or ("1", "symmetric")
# Visits go on for about this long after the bytes that they were started for.
SETTLING = 8


def _lab(*words: object) -> str:
    return subprocess.run(["./run", "lab", *map(str, words)], stdout=subprocess.PIPE,
                          text=True).stdout


def _wire_bytes(pid: int) -> int:
    row = Path(f"/proc/{pid}/net/dev").read_text().partition("eth0:")[2].split()
    return int(row[0]) + int(row[8])


def _cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def _measure(hosts: dict[str, Any], *activity: object) -> dict[str, float]:
    def costs() -> list[float]:
        return [sum(cost(host["pid"]) for name, host in hosts.items() if name.startswith(kind))
                for cost, kind in ((_wire_bytes, "client"), (_cpu_seconds, "relay"))]

    def user(index: int) -> str:
        return _lab("exec", f"client{index}", "--", "build/bin/lab-web", *activity, "--seed", SEED,
                    "--user", index, "--timeout", 20, "--proxy", "socks5h://127.0.0.1:1080")

    before = costs()
    with ThreadPoolExecutor(CLIENTS) as pool:
        lines = [json.loads(line) for line in "".join(pool.map(user, range(CLIENTS))).splitlines()]
    time.sleep(SETTLING)
    wire, relay = (after - earlier for earlier, after in zip(before, costs()))
    times = sorted(line["seconds"] if line["ok"] else math.inf for line in lines)
    useful = sum(line["bytes_down"] + line["bytes_up"] for line in lines)
    return {"loads": len(times), "failed": times.count(math.inf),
            "median_s": times[len(times) // 2], "p90_s": times[len(times) * 9 // 10],
            "wire_per_useful": wire / max(useful, 1), "relay_ms_each": 1e3 * relay / len(times)}


def main() -> int:
    try:
        _lab("up", "--clients", CLIENTS, "--seed", SEED, "--routes", ROUTES)
        hosts = json.loads(_lab("status", "--json"))["hosts"]
        time.sleep(SETTLING)
        figures = {
            "pages": _measure(hosts, "browse", "--pages", 5, "--reading", 5, 6, "--seconds", 45),
            "download": _measure(hosts, "download", "--bytes", DOWNLOAD),
            "upload": _measure(hosts, "upload", "--bytes", UPLOAD),
        }
    finally:
        _lab("down")
    print(json.dumps({kind: {name: round(value, 2) for name, value in each.items()}
                      for kind, each in figures.items()}))
    return 1 if any(each["failed"] for each in figures.values()) else 0


if __name__ == "__main__":
    sys.exit(main())
