"""Visits as nothing but their record lengths, which is all that can be judged without a lab."""

import json

import numpy as np

from lab.classifier.capture import Array
from lab.classifier.features import marks, records
from lab.classifier.features.sheet import Sheet
from lab.classifier.flow import RECORD_HEADER
from lab.runtime import PROGRAMS

# It learns profiles and draws visits with the product's own code.
PROGRAM = PROGRAMS / "lab-scripts"

# Each side's record lengths after the handshake.
Script = dict[str, Array]


def parse(line: str) -> Script:
    """A line that PROGRAM printed."""
    visit = json.loads(line)
    return {side: np.array([each["size"] - RECORD_HEADER for each in visit[side]], np.int64)
            for side in ("client", "server")}


def sheet_of(script: Script) -> Sheet:
    sheet = Sheet()
    for side, lengths in script.items():
        sheet.prefix = f"records.{side}"
        records.extract_lengths(sheet, lengths)
        sheet.add("bytes", lengths.sum())
    sheet.add("bytes_to_peers", script["server"].sum() / (script["client"].sum() + 1))
    sheet.add("records_to_peers", len(script["server"]) / (len(script["client"]) + 1))
    return sheet


def marks_of(script: Script) -> marks.Marks:
    outline = [each for lengths in script.values() for each in (lengths.sum(), len(lengths))]
    found = marks.Marks({}, {"outline": np.log1p(outline)})
    for side, lengths in script.items():
        marks.add_lengths(found, side, lengths)
    return found
