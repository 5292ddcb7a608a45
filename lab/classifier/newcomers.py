"""Clients that start with nothing but the bundle."""

import bisect
import shutil
import time
from pathlib import Path

from lab import station
from lab.classifier import trial
from lab.plan import Host
from lab.runtime import Lab, in_parallel

_FIRST_SECONDS = 60
# Every flow of the first minute has ended by then.
LIFE_SECONDS = 95


def reinstall(lab: Lab) -> None:
    """Also stops the users."""
    def restart(client: Host) -> None:
        for job in (*trial.USER_JOBS, station.JOB):
            lab.stop(client, job)
        shutil.rmtree(station.state_dir(lab, client))
        station.launch(lab, client)
        station.wait_ready(lab, client)

    in_parallel(restart, lab.plan.clients, threads=len(lab.plan.clients))


class Newcomers:
    """Installs all proxies anew, again and again, with other users each time."""

    def __init__(self, lab: Lab) -> None:
        self._lab = lab
        self._starts_ns = [0]

    def wait(self, _: float) -> None:
        # So that no flow which the restart cuts off counts as a new client's.
        in_parallel(lambda client: self._lab.stop(client, station.JOB), self._lab.plan.clients)
        self._starts_ns.append(time.time_ns())
        reinstall(self._lab)
        trial.start_users(self._lab, LIFE_SECONDS, generation=len(self._starts_ns))
        time.sleep(LIFE_SECONDS)

    def relabel(self, folder: Path) -> None:
        """Only the flows of a first minute keep their labels, the ordinary ones too."""
        path = folder / "labels.csv"
        heading, *lines = (line.split(",") for line in path.read_text().splitlines())
        for line in lines:
            start = int(line[4])
            age = start - self._starts_ns[bisect.bisect(self._starts_ns, start) - 1]
            line[5] += " later" * (age > _FIRST_SECONDS * 10**9)
        path.write_text("".join(",".join(line) + "\n" for line in (heading, *lines)))
