"""Trains every model, chooses on the validation split, and scores the test split once."""

import warnings
from dataclasses import dataclass
from typing import Any, Callable

import numpy as np
from sklearn.ensemble import RandomForestClassifier
from sklearn.exceptions import ConvergenceWarning
from sklearn.linear_model import LogisticRegression
from threadpoolctl import threadpool_limits
from xgboost import XGBClassifier

from lab.classifier.capture import Array
from lab.classifier.dataset import TEST, TRAIN, VALIDATE, Dataset, cores
from lab.runtime import in_parallel


@dataclass(frozen=True)
class Task:
    values: Array
    suspect: Array
    split: Array
    decoy: Array
    seed: int

    def part(self, split: int) -> tuple[Array, Array]:
        return self.values[self.split == split], self.suspect[self.split == split]

    def only(self, rows: Array) -> "Task":
        return Task(self.values[rows], self.suspect[rows], self.split[rows], self.decoy[rows],
                    self.seed)


@dataclass(frozen=True)
class Verdict:
    model: str
    validation: dict[str, float]  # Every model's accuracy.
    suspicion: Array  # For each test flow, from 0 to 1.


def judge(data: Dataset, seed: int) -> Verdict:
    decoy = np.unique(data.column("decoy"), return_inverse=True)[1]
    machines = by_machine(data)
    values = np.column_stack([scaled(levelled(data), decoy, data.split == TRAIN), *machines])
    task = Task(values, data.suspect, data.split, decoy, seed)
    # Side by side with a thread each: OpenMP's barriers make a busy machine ten times slower.
    with threadpool_limits(1):
        scores = dict(zip(_MODELS, in_parallel(lambda model: model(task), _MODELS.values())))
    scores["average"] = np.mean(list(scores.values()), axis=0)
    if len(machines) > 1:
        scores["linear per machine"] = own = _each_alone(linear, task, machines)
        scores["average with that"] = (scores["average"] + own) / 2
    validating = data.split == VALIDATE
    accuracy = {name: float(np.mean((score[validating] > 0.5) == data.suspect[validating]))
                for name, score in scores.items()}
    best = max(accuracy, key=lambda name: accuracy[name])
    return Verdict(best, accuracy, scores[best][data.split == TEST])


def by_machine(data: Dataset) -> list[Array]:
    """Each machine's rows. A censor watches one station, so a model may learn one's own tells."""
    machine = data.column("machine")
    return [machine == each for each in np.unique(machine)]


def levelled(data: Dataset) -> Array:
    """Machines differ in speed, which would blur what a censor sees of one server.

    So each machine's times are moved to a common median. No label is used.
    """
    machine, decoy = data.column("machine"), data.column("decoy")
    if not machine.any():
        return data.values
    values = data.values.copy()
    timed = np.flatnonzero([name.startswith(("timing.server", "order.gap")) for name in data.names])
    with warnings.catch_warnings(action="ignore", category=RuntimeWarning):
        for each in set(zip(machine, decoy)):
            cells = np.ix_((machine == each[0]) & (decoy == each[1]), timed)
            common = np.nanmedian(data.values[np.ix_(decoy == each[1], timed)], axis=0)
            values[cells] += np.nan_to_num(common - np.nanmedian(values[cells], axis=0))
    return values


def scaled(values: Array, decoy: Array, training: Array) -> Array:
    """Centres each feature on its decoy's median, so that microseconds survive binning."""
    centred = np.empty_like(values)
    for each in np.unique(decoy):
        own = decoy == each
        ordered = np.sort(values[own & training] if (own & training).any() else values[own], axis=0)
        known = np.maximum(np.count_nonzero(~np.isnan(ordered), axis=0) - 1, 0)
        low, middle, high = (np.nan_to_num(ordered[known * tenth // 10, np.arange(len(known))])
                             for tenth in (1, 5, 9))
        centred[own] = np.arcsinh((values[own] - middle) / np.where(high > low, high - low, 1))
    varies = np.nan_to_num(centred[training], nan=1) != np.nan_to_num(centred[training][0], nan=1)
    one_hot = np.eye(decoy.max() + 1, dtype=np.float32)[decoy]
    return np.hstack([centred[:, varies.any(axis=0)], one_hot])


def _probability(model: Any, values: Array) -> Array:
    return np.asarray(model.predict_proba(values)[:, 1])


def _boosted_trees(task: Task) -> Array:
    threadpool_limits(1, "openmp")  # The limit is per thread.
    if not {TRAIN, VALIDATE} <= set(task.split):
        return np.full(len(task.values), 0.5)
    model = XGBClassifier(
        n_estimators=250, learning_rate=0.12, max_depth=5, min_child_weight=2, subsample=0.8,
        colsample_bytree=0.3, tree_method="hist", max_bin=64, early_stopping_rounds=25,
        eval_metric="logloss", n_jobs=1, random_state=task.seed)
    model.fit(*task.part(TRAIN), eval_set=[task.part(VALIDATE)], verbose=False)
    return _probability(model, task.values)


def _each_alone(model: Callable[[Task], Array], task: Task, groups: list[Array]) -> Array:
    scores = np.empty(len(task.values))
    for rows, found in zip(groups, in_parallel(model, map(task.only, groups))):
        scores[rows] = found
    return scores


def _boosted_trees_per_decoy(task: Task) -> Array:
    return _each_alone(_boosted_trees, task, [task.decoy == each for each in np.unique(task.decoy)])


def _random_forest(task: Task) -> Array:
    values = np.nan_to_num(task.values, nan=-50)
    model = RandomForestClassifier(300, min_samples_leaf=3, n_jobs=cores(), random_state=task.seed)
    model.fit(values[task.split == TRAIN], task.suspect[task.split == TRAIN])
    return _probability(model, values)


def linear(task: Task) -> Array:
    """With each feature's size as well, so that it sees a change of spread."""
    values = np.clip(np.nan_to_num(task.values), -3, 3)
    values = np.hstack([values, np.abs(values)])
    training = task.split == TRAIN
    values = (values - values[training].mean(axis=0)) / (values[training].std(axis=0) + 0.05)
    with warnings.catch_warnings(action="ignore", category=ConvergenceWarning):
        model = LogisticRegression(C=0.002, max_iter=40)
        model.fit(values[training], task.suspect[training])
    return _probability(model, values)


_MODELS: dict[str, Callable[[Task], Array]] = {
    "boosted trees": _boosted_trees,
    "boosted trees per decoy": _boosted_trees_per_decoy,
    "random forest": _random_forest,
    "linear": linear,
}
