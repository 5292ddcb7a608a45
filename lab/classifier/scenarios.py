"""Trouble that a lab can be given while the censor captures, to make rare flows common."""

import json
import os
import time
from collections import defaultdict
from pathlib import Path
from typing import Any, Iterable

from lab import faults, station
from lab.runtime import Lab
from lab.traffic.ordinary import visitor_command

KILLS_FILE = "kills.json"
ECHO_SECONDS = 42

_DEAF_SECONDS, _HEARING_SECONDS = 0.5, 0.75
_LONGEST_FLOW_NS = 34 * 10**9
_SAME_START_NS = 5 * 10**9

Row = dict[str, Any]


class DeafTaps:
    """Tags go unchecked for 40% of the time, in spells too short for clients to give up."""

    def __init__(self, lab: Lab) -> None:
        self._lab = lab

    def wait(self, seconds: float) -> None:
        for _ in range(round(seconds / (_DEAF_SECONDS + _HEARING_SECONDS))):
            for fault, spell in ((faults.pause, _DEAF_SECONDS), (faults.resume, _HEARING_SECONDS)):
                for tap in self._lab.plan.taps:
                    fault(self._lab, tap)
                time.sleep(spell)


class DyingRelays:
    """Kills the relays in turn, and starts each again once its flows have a successor."""

    def __init__(self, lab: Lab) -> None:
        self._lab = lab
        self._kills_ns: list[int] = []

    def wait(self, seconds: float) -> None:
        relays = self._lab.plan.relays
        relay = relays[len(self._kills_ns) % len(relays)]
        self._kills_ns.append(time.time_ns())
        faults.kill(self._lab, relay)
        time.sleep(seconds / 2)
        faults.restart(self._lab, relay)
        time.sleep(seconds / 2)

    def relabel(self, folder: Path) -> None:
        """Labels `orphaned` the flows that lost their relay, and notes when relays died."""
        relabel(folder, "refracted", ((row, "orphaned") for row in proxied(self._lab)
                                      if row["orphaned"]))
        (folder / KILLS_FILE).write_text(json.dumps(
            {client.addresses[0]: self._kills_ns for client in self._lab.plan.clients}))


class Echoes:
    """Beside each proxy, the ordinary visitor repeats its start times and decoys, a little later.

    Such flows have the proxy's schedule and nothing else of it.
    """

    def __init__(self, lab: Lab) -> None:
        self._lab = lab
        self._until_ns = 0
        self._pipes = {}
        for client in lab.plan.clients:
            path = lab.dir / f"{client.name}.starts"
            os.mkfifo(path)
            self._pipes[client] = path.open("r+b", buffering=0)
            command = visitor_command(lab, ["news"], 1, lab.plan.seed, f"{client.name} echo")
            lab.spawn(client, "echo", [*command, "--starts", path])

    def feed(self) -> None:
        """To be called every few seconds. A proxy logs a flow at its end, so this trails it."""
        since, self._until_ns = self._until_ns, time.time_ns() - _LONGEST_FLOW_NS
        for client, pipe in self._pipes.items():
            starts = sorted((row["start_ns"], row["decoy"].partition(".")[0])
                            for row in rows(station.flow_log(self._lab, client)))
            pipe.write("".join(f"{start + ECHO_SECONDS * 10**9} {decoy}\n"
                               for start, decoy in starts
                               if since < start <= self._until_ns).encode())

    def relabel(self, folder: Path) -> None:
        relabel(folder, "ordinary", ((row, "echoed") for client in self._pipes
                                     for row in rows(self._lab.log(client, "echo"))
                                     if "client_port" in row))


def rows(log: Path) -> list[Row]:
    """The whole lines of JSON in a log."""
    return [json.loads(line) for line in log.read_text().split("\n")[:-1] if line.startswith("{")]


def proxied(lab: Lab) -> list[Row]:
    return [row for client in lab.plan.clients for row in rows(station.flow_log(lab, client))]


def relabel(folder: Path, old: str, flows: Iterable[tuple[Row, str]]) -> None:
    """Gives each of these flows a new label, if it has the `old` one."""
    new = defaultdict(list)
    for row, label in flows:
        new[row["client_ip"], str(row["client_port"]), row["decoy_ip"]].append((row, label))
    path = folder / "labels.csv"
    lines = [line.split(",") for line in path.read_text().splitlines()]
    for line in lines:
        for row, label in new[line[0], line[1], line[2]]:
            if line[5] == old and abs(row["start_ns"] - int(line[4])) < _SAME_START_NS:
                line[5] = label
    path.write_text("".join(",".join(line) + "\n" for line in lines))
