"""What a run asks of the fleet. Each machine's record has a copy, for the judge."""

import json
from dataclasses import asdict, dataclass
from pathlib import Path

from lab.errors import LabError

_FILE = "load.json"


@dataclass(frozen=True)
class Load:
    start: float  # calendar time
    seconds: float
    warm_up: float  # before the start, in which each regular joins and loads a first page
    reading: list[float]  # the least and the most between the pages of an edge's user
    rates: list[float]  # each crowd's pages a second, in phases of equal length
    newcomers: list[float]  # likewise, users who start their client and load a page
    crash: list[float]  # the seconds between which a third of the relays have no power, if any

    def save(self, folder: Path) -> None:
        (folder / _FILE).write_text(json.dumps(asdict(self)))

    @staticmethod
    def read(results: Path) -> "Load":
        found = {path.read_text() for path in results.rglob(_FILE)}
        if len(found) != 1:
            raise LabError(f"{results} has records of {len(found)} different loads, not of one")
        return Load(**json.loads(found.pop()))
