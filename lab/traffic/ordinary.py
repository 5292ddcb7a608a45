"""Ordinary visits, by the program that the lab's persona resembles. A visitor logs each as JSON."""

import json
import math
import subprocess
import sys
import time
import zlib
from pathlib import Path
from typing import Any

from lab.runtime import ROOT, Lab
from lab.traffic import bursts
from lab.traffic.assets import LAB_WEB, ca_file, issuer_file

JOB = "ordinary"

# Visits a second while recording: spread out, so that they do not queue behind each other.
_RECORDING_RATE = 15
_MANY = 20
_LONGEST_SECONDS = 6 * 3600
# A browser that has tabs for so many seconds of its visits seldom needs another.
_SECONDS_OF_TABS = 14


def _bursts_file(lab: Lab, decoys: list[str], rate: float, seconds: float, seed: int) -> Path:
    path, now = lab.dir / f"{seed}.starts", time.time()
    path.write_text("".join(f"{round((now + start) * 1e9)} {decoy}\n"
                            for start, decoy in bursts.starts(decoys, rate, seconds, seed)))
    return path


def visitor_command(lab: Lab, decoys: list[str], rate: float, seed: int, host: str,
                    seconds: float = _LONGEST_SECONDS) -> list[str]:
    own_seed = zlib.crc32(f"{seed} {host}".encode())
    options = ["--rate", str(rate), "--seed", str(own_seed), "--decoy", *decoys]
    options += ["--seconds", str(seconds)]
    python = ["env", f"PYTHONPATH={ROOT}", sys.executable]
    if lab.plan.options.surveyed:
        return [*python, "-m", "lab.traffic.readers", str(issuer_file()), *options]
    if lab.plan.options.bursts:
        options += ["--starts", str(_bursts_file(lab, decoys, rate, seconds, own_seed))]
    options += ["--get-only"] if lab.plan.options.get_only else []
    if lab.plan.options.persona == "chromium":
        tabs = math.ceil(rate * _SECONDS_OF_TABS) if lab.plan.options.apart else 0
        return [*python, "-m", "lab.traffic.chromium", str(issuer_file()), str(tabs), *options]
    return [LAB_WEB, "visit", "--ca", str(ca_file()), *options]


def start_ordinary(lab: Lab, rate: float, seed: int) -> None:
    """`rate` is the flows a second of all client hosts together."""
    decoys = [decoy.name for decoy in lab.plan.sites]
    each = rate / len(lab.plan.clients)
    for client in lab.plan.clients:
        lab.spawn(client.name, JOB, visitor_command(lab, decoys, each, seed, client.name))


def stop_ordinary(lab: Lab) -> None:
    for client in lab.plan.clients:
        lab.stop(client.name, JOB)


def visits_made(lab: Lab, host: str) -> list[dict[str, Any]]:
    """Those that have ended so far."""
    lines = lab.log(host, JOB).read_text().split("\n")[:-1]
    return [json.loads(line) for line in lines if line.startswith("{")]


def record_visits(
    lab: Lab,
    host: str,
    decoys: list[str],
    count: int,
    seed: int,
    keylog: Path,
    rate: float = _RECORDING_RATE,
) -> None:
    """Makes about `count` visits, appends their TLS secrets to `keylog`, and waits for them."""
    # Among many hosts, one would need far longer than the mean to make an exact number.
    exact = count < _MANY and not (lab.plan.options.bursts or lab.plan.options.surveyed)
    command = visitor_command(lab, decoys, rate, seed, " ".join([host, *decoys]),
                              _LONGEST_SECONDS if exact else count / rate)
    command += ["--visits", str(count)] if exact else []
    lab.run(
        host, ["env", f"SSLKEYLOGFILE={keylog}", *command], check=True, stdout=subprocess.DEVNULL
    )
