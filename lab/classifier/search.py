"""What a censor finds in a public profile: it draws visits of its own, and looks flows up there."""

from functools import cache
from pathlib import Path

import numpy as np

from lab.classifier import scripts
from lab.classifier.capture import Array, Capture
from lab.classifier.features.marks import Marks
from lab.runtime import run

_DRAWS = 15_000


def drawn_from(capture: Capture) -> dict[str, list[Marks]]:
    """By decoy, from the profiles that lie beside the capture."""
    return {decoy: [marks for path in paths for marks in _draw(path, _DRAWS // len(paths))]
            for decoy, paths in capture.profiles.items()}


@cache
def _draw(profile: Path, count: int) -> list[Marks]:
    lines = run([scripts.PROGRAM, "remix", profile, count]).splitlines()
    return [scripts.marks_of(scripts.parse(line)) for line in lines]


def extract(flows: list[Marks], drawn: list[Marks]) -> dict[str, Array]:
    """For each kind of token that the drawn visits have. No label is used."""
    columns = {}
    for name in drawn[0].tokens:
        known, counts = np.unique(np.concatenate([each.tokens[name] for each in drawn]),
                                  return_counts=True)
        sizes = np.array([len(each.tokens[name]) for each in flows])
        owner = np.repeat(np.arange(len(flows)), sizes)
        tokens = np.concatenate([each.tokens[name] for each in flows])
        place = np.searchsorted(known, tokens)
        found = np.append(counts, 0)[place] * (np.append(known, 0)[place] == tokens)
        _, token, on_wire = np.unique(tokens, return_inverse=True, return_counts=True)
        excess = np.log((found / len(drawn) * len(flows) + 1) / (on_wire[token] + 1))
        for part, values in (("found", found > 0), ("copies", np.log1p(found)), ("excess", excess)):
            sums = np.bincount(owner, values, len(flows))
            columns[f"search.{name}[{part}]"] = sums / np.where(sizes > 0, sizes, np.nan)
    return columns
