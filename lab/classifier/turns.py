"""Compares settings of the proxy within one run, where a setting is no property of a single flow.

Each client has each setting for one turn, and at any time all settings are in use.
"""

import bisect
import json
import time
from collections import defaultdict
from pathlib import Path

from lab import station
from lab.classifier import trial
from lab.plan import Host
from lab.runtime import Lab, in_parallel

PAGES_FILE = "pages-by-arm.json"


class Turns:
    def __init__(self, lab: Lab, settings: list[str], seconds: float) -> None:
        self._lab, self._settings = lab, settings
        self._turn_seconds = seconds / len(settings)
        self._starts_ns: list[int] = []
        self._begin_turn()

    def _arm(self, client: Host, at_ns: int) -> int:
        turn = max(bisect.bisect(self._starts_ns, at_ns) - 1, 0)
        return (self._lab.plan.clients.index(client) + turn) % len(self._settings)

    def _begin_turn(self) -> None:
        """The users start over, so each loads the same pages with every setting."""
        self._starts_ns.append(time.time_ns())

        def restart(client: Host) -> None:
            for job in (*trial.USER_JOBS, station.JOB):
                self._lab.stop(client, job)
            flags = self._settings[self._arm(client, self._starts_ns[-1])]
            station.launch(self._lab, client, flags.split())
            station.wait_ready(self._lab, client)

        in_parallel(restart, self._lab.plan.clients)
        trial.start_users(self._lab, 2 * self._turn_seconds)

    def wait(self, seconds: float) -> None:
        is_over = time.time_ns() - self._starts_ns[-1] > self._turn_seconds * 1e9
        if is_over and len(self._starts_ns) < len(self._settings):
            self._begin_turn()
        time.sleep(seconds)

    def relabel(self, folder: Path) -> None:
        """Ordinary flows get their arm too, since they share a link with the proxy's bursts."""
        clients = {client.addresses[0]: client for client in self._lab.plan.clients}
        path = folder / "labels.csv"
        heading, *lines = (line.split(",") for line in path.read_text().splitlines())
        for line in lines:
            if line[5] in ("ordinary", "refracted"):
                line[5] += f"/{self._arm(clients[line[0]], int(line[4]))}"
        path.write_text("".join(",".join(line) + "\n" for line in (heading, *lines)))
        pages = defaultdict(list)
        for client in clients.values():
            for start_ns, seconds in trial.pages(self._lab, client):
                pages[self._settings[self._arm(client, start_ns)]].append(seconds)
        (folder / PAGES_FILE).write_text(json.dumps(pages))
