"""Ordinary visits, by the program that the lab's persona resembles. A visitor logs each as JSON."""

import json
import math
import subprocess
import sys
import zlib
from pathlib import Path
from typing import Any

from lab.errors import LabError
from lab.runtime import ROOT, Lab
from lab.traffic.assets import LAB_WEB, ca_file, issuer_file

JOB = "ordinary"

# Visits a second while recording: spread out, so that they do not queue behind each other.
_RECORDING_RATE = 15
_MANY = 20
# A browser that has tabs for so many seconds of its visits seldom needs another.
_SECONDS_OF_TABS = 14


def visitor_command(lab: Lab, decoys: list[str], rate: float, seed: int, host: str) -> list[str]:
    if lab.plan.options.surveyed:
        raise LabError("the surveyed sites have no ordinary visitors")
    own_seed = zlib.crc32(f"{seed} {host}".encode())
    options = ["--rate", str(rate), "--seed", str(own_seed), "--decoy", *decoys]
    options += ["--get-only"] if lab.plan.options.get_only else []
    if lab.plan.options.persona == "chromium":
        python = ["env", f"PYTHONPATH={ROOT}", sys.executable]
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
    command = visitor_command(lab, decoys, rate, seed, " ".join([host, *decoys]))
    # Among many hosts, one would need far longer than the mean to make an exact number.
    command += ["--visits", str(count)] if count < _MANY else ["--seconds", str(count / rate)]
    lab.run(
        host, ["env", f"SSLKEYLOGFILE={keylog}", *command], check=True, stdout=subprocess.DEVNULL
    )
