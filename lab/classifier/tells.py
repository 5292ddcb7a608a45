"""Single features whose distribution differs between the classes: where to look for a cause."""

import re
from dataclasses import dataclass
from itertools import zip_longest

import numpy as np

from lab.classifier.capture import Array
from lab.classifier.dataset import Dataset


@dataclass(frozen=True)
class Tell:
    feature: str
    decoy: str
    distance: float  # Kolmogorov-Smirnov: 0 for the same distribution, 1 for no overlap.
    ordinary: Array
    suspect: Array

    @property
    def accuracy(self) -> float:
        """Of the best threshold on this feature alone."""
        return (1 + self.distance) / 2

    @property
    def surprise(self) -> float:
        """About -log10 of the chance that two samples of one distribution differ this much."""
        return float(len(self.ordinary) * self.distance**2 / np.log(10))

    def __str__(self) -> str:
        return (f"{self.accuracy:6.1%}  {self.decoy:7} {self.feature:52} "
                f"{_outline(self.ordinary):42} {_outline(self.suspect)}")


HEADING = f"{'alone':>6}  {'decoy':7} {'feature':52} {'ordinary: p10 p50 p90':42} suspect"

# Some 20,000 comparisons are made, so chance alone reaches about 4.
_LEAST_SURPRISE = 6

_STEADY = ("header.", "hello.", "randomness.", "records.")
_FEWEST_FOR_FIXED = 20


def find(data: Dataset) -> list[Tell]:
    """The significant ones, a part for each series: each decoy's strongest, then its second..."""
    strongest: dict[tuple[str, str], Tell] = {}
    decoys = data.column("decoy")
    for decoy in np.unique(decoys):
        values, suspect = data.values[decoys == decoy], data.suspect[decoys == decoy]
        for name, column in zip(data.names, np.ascontiguousarray(values.T)):
            tell = Tell(name, decoy, separation(column, suspect), column[suspect == 0],
                        column[suspect == 1])
            series = decoy, re.sub(r"\[.*", "", name)
            if tell.surprise > _LEAST_SURPRISE:
                strongest[series] = max(strongest.get(series, tell), tell, key=_strength)
    ranked = sorted(strongest.values(), key=_strength, reverse=True)
    by_decoy = ([tell for tell in ranked if tell.decoy == decoy] for decoy in np.unique(decoys))
    return [tell for row in zip_longest(*by_decoy) for tell in row if tell]


def find_fixed(data: Dataset) -> list[Tell]:
    """Where ordinary flows take a few values at most, and most suspects take none of those.

    No time is looked at, so a few dozen flows do, if the decoys are as busy as in their profiles.
    """
    steady = [index for index, name in enumerate(data.names) if name.startswith(_STEADY)]
    found = []
    decoys, families = data.column("decoy"), data.column("family")
    for decoy, family in sorted(set(zip(decoys, families))):
        rows = (decoys == decoy) & (families == family)
        for index in steady if rows.sum() >= 2 * _FEWEST_FOR_FIXED else []:
            column, suspect = data.values[rows, index], data.suspect[rows] == 1
            filled = np.nan_to_num(column, nan=np.inf)
            unusual = _share_of_unusual(filled[~suspect], filled[suspect])
            if unusual > 0.6:
                found.append(
                    Tell(data.names[index], decoy, unusual, column[~suspect], column[suspect]))
    return found


def _share_of_unusual(ordinary: Array, suspects: Array) -> float:
    """How much more often suspects lack the three or fewer values that are usual.

    One ordinary flow in ten may be odd, as a packet that is lost before the capture makes it.
    """
    values, counts = np.unique(ordinary, return_counts=True)
    commonest = values[np.argsort(-counts)]
    shares = [(np.isin(ordinary, commonest[:kept]).mean(),
               np.isin(suspects, commonest[:kept]).mean()) for kept in (1, 2, 3)]
    return float(max((ours - theirs for ours, theirs in shares if ours >= 0.9), default=0))


def _strength(tell: Tell) -> float:
    return tell.distance


def separation(column: Array, suspect: Array) -> float:
    """The classes have the same size. A missing value counts as the largest."""
    column = np.nan_to_num(column, nan=np.inf)
    order = np.argsort(column)
    lead = np.cumsum(2 * suspect[order] - 1)[:-1][column[order][1:] != column[order][:-1]]
    return float(np.abs(lead).max(initial=0) / suspect.sum())


def _outline(values: Array) -> str:
    known = values[~np.isnan(values)]
    text = " ".join(f"{q:.5g}" for q in np.quantile(known, (0.1, 0.5, 0.9))) if len(known) else ""
    missing = 1 - len(known) / len(values)
    return text + (f" ({missing:.0%} none)" if missing >= 0.005 else "")
