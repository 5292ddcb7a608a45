"""The recordings of a station whose recorder runs: a surveyed profile, and a pool of batches."""

import json
import math
import re
from collections import Counter
from pathlib import Path

from lab import fleet
from lab.classifier.capture import Capture
from lab.runtime import PROGRAMS, SEALED, Lab, run

USE_FILE = "use-of-recordings.json"
# The defaults of `decoy survey` and `decoy record`.
_LISTED, _BATCH, _OPEN_BATCHES = 64, 128, 24
_SMALLEST_BATCH = 20


def sizes(recordings: int) -> list[int]:
    """Of the listed profile, and then of each batch. A full pool grows only by larger batches."""
    rest = max(recordings - _LISTED, 0)
    batch = max(_BATCH, math.ceil(rest / _OPEN_BATCHES))
    whole, last = divmod(rest, batch)
    return [_LISTED, *[batch] * whole, *[last] * (last >= _SMALLEST_BATCH)]


def batches(folder: Path, decoy: str) -> list[Path]:
    return [path.absolute() for path in folder.glob(f"{decoy}.*.profile")]


def fill(lab: Lab, paths: list[Path]) -> None:
    """While the relays run, so that they take the batches for unplayed."""
    lab.output(lab.plan.operator, [PROGRAMS / "refractctl", "--fleet", fleet.fleet_file(lab),
                                   "decoy", "add-batch", *paths])


def note_use(folder: Path, profiles: dict[str, list[Path]]) -> None:
    """For each decoy: the proxies' flows in the capture, and all recordings that relays had."""
    def recordings(profile: Path) -> int:
        shown = run([*SEALED, PROGRAMS / "refractctl", "profile", "show", profile])
        return int(re.findall(r"visits +(\d+)", shown)[0])

    flows = Counter(label.decoy for label in Capture(folder).labels
                    if not label.kind.startswith(("ordinary", "echoed")))
    (folder / USE_FILE).write_text(json.dumps({
        decoy: {"flows": flows[decoy], "recordings": sum(map(recordings, paths))}
        for decoy, paths in profiles.items()}))
