"""Balanced flows with their features, split so that no client is on two sides."""

import multiprocessing
import os
from collections import defaultdict
from dataclasses import dataclass
from typing import Any, Callable

import numpy as np

from lab.classifier import features, repetition, search
from lab.classifier.capture import Array, Capture, Label, Wire
from lab.classifier.features import marks
from lab.classifier.flaws import Flaw
from lab.classifier.flow import Flow
from lab.errors import LabError
from lab.runtime import Result

TRAIN, VALIDATE, TEST = range(3)
_SHARES = np.array([0.6, 0.1, 0.3])
_FOLDS = 5

# An ordinary flow and a suspect one, of the same client and decoy.
Pair = tuple[Label, Label]
# What one flow shows by itself.
Measured = tuple[Array, marks.Marks]


@dataclass(frozen=True)
class Dataset:
    labels: list[Label]
    suspect: Array
    split: Array
    names: list[str]
    values: Array

    def column(self, attribute: str) -> Array:
        return np.array([getattr(label, attribute) for label in self.labels])


def pair_up(labels: list[Label], kind: str, seed: int, innocent: str = "ordinary") -> list[Pair]:
    """Balances each client's flows to each decoy, and so each decoy, route and address family.

    With `kind` "ordinary" both halves are ordinary, which is the null control.
    """
    draw = np.random.default_rng(seed)
    cells: dict[tuple[str, str], dict[str, list[Label]]] = defaultdict(lambda: defaultdict(list))
    for index in draw.permutation(len(labels)):
        label = labels[index]
        cells[label.client, label.decoy][label.kind].append(label)
    pairs: list[Pair] = []
    for cell in cells.values():
        ordinary = cell[innocent]
        halves = (ordinary[::2], ordinary[1::2]) if kind == innocent else (ordinary, cell[kind])
        pairs += zip(halves[0], halves[1])
    return [pairs[index] for index in draw.permutation(len(pairs))]


def build(capture: Capture, pairs: list[Pair], seed: int, flaw: Flaw | None = None) -> Dataset:
    """`flaw` is planted in the suspect flow of each pair."""
    labels = [label for pair in pairs for label in pair]

    def measure_row(row: int) -> Measured:
        wire = capture.wire(labels[row].flow)
        return measure(flaw(wire, np.random.default_rng([seed, row])) if flaw and row % 2 else wire)

    return assemble(labels, feature_names(capture), in_processes(measure_row, len(labels)), seed,
                    search.drawn_from(capture))


def measure(wire: Wire) -> Measured:
    flow = Flow(wire)
    return features.extract(flow).values(), marks.extract(flow)


def feature_names(capture: Capture) -> list[str]:
    return features.extract(Flow(capture.wire(0))).names()


def assemble(labels: list[Label], names: list[str], flows: list[Measured], seed: int,
             drawn: dict[str, list[marks.Marks]]) -> Dataset:
    """Adds each flow's features among the others, and among the visits `drawn` for its decoy.

    Every second flow is a suspect.
    """
    suspect = np.arange(len(labels)) % 2
    split, fold = _split(np.array([label.client for label in labels]), seed)
    decoys = np.array([label.decoy for label in labels])
    among: dict[str, Array] = defaultdict(lambda: np.full(len(labels), np.nan, np.float32))
    for decoy in np.unique(decoys):
        own = np.flatnonzero(decoys == decoy)
        own_marks = [flows[row][1] for row in own]
        found = repetition.extract(own_marks, suspect[own], fold[own])
        if drawn.get(decoy):
            found |= search.extract(own_marks, drawn[decoy])
        for name, column in found.items():
            among[name][own] = column
    values = np.hstack([np.array([row for row, _ in flows]), np.array(list(among.values())).T])
    values[np.isinf(values)] = np.nan
    return Dataset(labels, suspect, split, names + list(among), values)


def _split(clients: Array, seed: int) -> tuple[Array, Array]:
    """Deals whole clients, each to the split that its address family lacks most."""
    names, counts = np.unique(clients, return_counts=True)
    if len(names) < len(_SHARES):
        raise LabError(f"only {len(names)} clients have flows of both classes; three are needed")
    split, fold = np.empty(len(clients), int), np.full(len(clients), repetition.HELD_OUT)
    filled = np.zeros((2, len(_SHARES)))
    trainers = 0
    for turn, index in enumerate(np.random.default_rng(seed).permutation(len(names))):
        family = filled[int(":" in names[index])]
        lack = (family + counts[index] / 2) / _SHARES
        chosen = turn if turn < len(_SHARES) else int(np.argmin(lack))
        family[chosen] += counts[index]
        split[clients == names[index]] = chosen
        if chosen == TRAIN:
            fold[clients == names[index]] = trainers % _FOLDS
            trainers += 1
    return split, fold


_work: Callable[[int], Any]


def _do_work(row: int) -> Any:
    return _work(row)


def in_processes(work: Callable[[int], Result], count: int) -> list[Result]:
    """Forked workers inherit `work` and the mapped tables, so that neither is pickled."""
    global _work
    _work = work
    with multiprocessing.get_context("fork").Pool(cores()) as pool:
        return pool.map(_do_work, range(count), chunksize=32)


def cores() -> int:
    """All of a small machine, and half of a large one."""
    available = len(os.sched_getaffinity(0))
    return max(min(available, 8), available // 2)
