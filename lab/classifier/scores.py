"""Accuracy on the test split, with its interval, as a whole and by group."""

import math
from dataclasses import dataclass

import numpy as np

from lab.classifier.capture import Array
from lab.classifier.dataset import TEST, TRAIN, Dataset
from lab.classifier.models import Verdict

_POOLED_FLOWS = 20
_POOL_SIZES = (2, 5, 10, 20, 50, 100)


@dataclass(frozen=True)
class Score:
    """In percent, with Wilson's 95% interval."""

    accuracy: float
    low: float
    high: float
    flows: int

    @staticmethod
    def of(right: Array) -> "Score":
        count, z = len(right), 1.96
        if count == 0:
            return Score(math.nan, math.nan, math.nan, 0)
        share = float(np.mean(right))
        middle = (share + z * z / (2 * count)) / (1 + z * z / count)
        half = z * math.sqrt(share * (1 - share) / count + (z / count)**2 / 4) / (1 + z * z / count)
        return Score(100 * share, 100 * (middle - half), 100 * (middle + half), count)

    def __str__(self) -> str:
        return f"{self.accuracy:5.1f}% ({self.low:.1f} to {self.high:.1f}, {self.flows:,} flows)"


@dataclass(frozen=True)
class Scores:
    model: str
    validation: dict[str, float]
    features: int
    clients: int
    training_flows: int
    overall: Score
    groups: dict[str, dict[str, Score]]  # By decoy, by route and by address family.
    hits_at_rare_alarms: float  # The percentage of suspects caught at 0.1% false alarms.
    pooled: Score  # Judging 20 flows of one client and class together.
    by_pool_size: dict[int, Score]  # The same for other numbers, as far as clients have so many.


def score(data: Dataset, verdict: Verdict) -> Scores:
    test = data.split == TEST
    suspect, suspicion = data.suspect[test] == 1, verdict.suspicion
    right = (suspicion > 0.5) == suspect
    groups = {}
    for attribute in ("decoy", "route", "family"):
        column = data.column(attribute)[test]
        groups[attribute] = {name: Score.of(right[column == name]) for name in sorted(set(column))}
    alarm = np.quantile(suspicion[~suspect], 0.999, method="higher")
    clients = data.column("client")
    return Scores(
        verdict.model, verdict.validation, len(data.names), len(set(clients)),
        int(np.sum(data.split == TRAIN)), Score.of(right), groups,
        100 * float(np.mean(suspicion[suspect] > alarm)),
        _pooled(suspicion, suspect, clients[test], _POOLED_FLOWS),
        {size: pooled for size in _POOL_SIZES
         if (pooled := _pooled(suspicion, suspect, clients[test], size)).flows},
    )


def _pooled(suspicion: Array, suspect: Array, clients: Array, size: int) -> Score:
    right = []
    for client in np.unique(clients):
        for label in (False, True):
            own = suspicion[(clients == client) & (suspect == label)]
            pools = own[:len(own) - len(own) % size].reshape(-1, size)
            right += list((pools.mean(axis=1) > 0.5) == label)
    return Score.of(np.array(right))
