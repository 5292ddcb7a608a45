"""Splits a score by its sources, or compares designs: python3 -m lab.classifier.budget FOLDER...

Every comparison is between flows of one run, because the state of a machine moves a score by more
than most designs do. It cross-validates by client, so it uses every flow and judges no promise.
"""

import argparse
import json
import re
import warnings
from dataclasses import asdict, dataclass
from pathlib import Path
from statistics import NormalDist

import numpy as np
from sklearn.metrics import roc_auc_score
from threadpoolctl import threadpool_limits
from xgboost import XGBClassifier

from lab.classifier import dataset, models
from lab.classifier.capture import Array, Capture
from lab.classifier.scores import Score
from lab.classifier.tells import separation
from lab.runtime import CORES, in_parallel

FILE = "budget.json"

_FOLDS = 4
_FEWEST_PAIRS = 100
# Record lengths, their order and their repetition, without anything that a time decides.
_SCRIPT = (r"(records|repetition|search)\."
           r"(?!.*(share_sent_by_tenth|bytes_per_ms|pause|gap|outline|turn))")


@dataclass(frozen=True)
class Comparison:
    name: str
    innocent: str
    suspect: str
    features: str = ""  # A pattern for the start of their names.


SOURCES = (
    Comparison("the product", "ordinary", "refracted"),
    Comparison("plain flows", "ordinary", "fallback"),
    Comparison("schedule alone", "ordinary", "echoed"),
    Comparison("client alone", "echoed", "fallback"),
    Comparison("relay alone", "fallback", "refracted"),
    Comparison("script alone", "ordinary", "refracted", _SCRIPT),
)


@dataclass(frozen=True)
class Share:
    overall: Score
    # The squared distance between the classes, from the AUC. It adds up over independent causes.
    distance: float
    decoys: dict[str, float]

    @staticmethod
    def of(odds: Array, suspect: Array, decoy: Array) -> "Share":
        """A flow is called a suspect if its `odds` are above zero."""
        right = (odds > 0) == suspect
        auc = min(max(roc_auc_score(suspect, odds), 0.5), 0.9999)
        return Share(Score.of(right), 2 * NormalDist().inv_cdf(auc) ** 2,
                     {name: 100 * float(right[decoy == name].mean()) for name in np.unique(decoy)})

    def __str__(self) -> str:
        return " ".join([f"{self.overall} d² {self.distance:.2f} ",
                         *(f"{name} {accuracy:.0f}" for name, accuracy in self.decoys.items())])


def pattern_of(family: str) -> str:
    return _SCRIPT if family == "script" else family


def _trees(values: Array, suspect: Array, held: Array) -> tuple[Array, Array]:
    """The log odds of the held rows, and each feature's share of the gain."""
    threadpool_limits(1, "openmp")
    trees = XGBClassifier(n_estimators=120, learning_rate=0.1, max_depth=4, min_child_weight=4,
                          subsample=0.8, colsample_bytree=0.2, tree_method="hist", max_bin=48,
                          n_jobs=1, importance_type="total_gain").fit(values[~held], suspect[~held])
    return trees.predict(values[held], output_margin=True), trees.feature_importances_


def _outline(values: Array) -> str:
    known = values[~np.isnan(values)]
    return " ".join(f"{q:.4g}" for q in np.quantile(known, (0.1, 0.5, 0.9))) if len(known) else ""


def measure(data: dataset.Dataset, pattern: str, listed: int) -> tuple[Share, list[str]]:
    """Also describes the `listed` features that each decoy's trees lean on most."""
    columns = np.flatnonzero([bool(re.match(pattern, name)) for name in data.names])
    values = np.column_stack([models.levelled(data)[:, columns], *models.by_machine(data)])
    suspect = data.suspect
    names, decoy = np.unique(data.column("decoy"), return_inverse=True)
    fold = np.unique(data.column("client"), return_inverse=True)[1] % _FOLDS
    odds, gain = np.zeros(len(suspect)), np.zeros((len(names), len(columns)))

    def judge(job: tuple[int, int]) -> None:
        own = np.flatnonzero(decoy == job[0])
        held = fold[own] == job[1]
        if not held.any() or held.all():
            return
        margin, used = _trees(values[own], suspect[own], held)
        gain[job[0]] += used[:len(columns)] / _FOLDS
        task = models.Task(models.scaled(values[own], np.zeros(len(own), int), ~held), suspect[own],
                           np.where(held, dataset.TEST, dataset.TRAIN), decoy[own], 0)
        linear = models.linear(task)[held].clip(1e-3, 1 - 1e-3)
        odds[own[held]] = (margin + np.log(linear / (1 - linear))) / 2

    with threadpool_limits(1), warnings.catch_warnings(action="ignore"):
        in_parallel(judge, [(d, k) for d in range(len(names)) for k in range(_FOLDS)], CORES)
    lines = []
    for each, name in enumerate(names):
        for index in np.argsort(-gain[each])[:listed]:
            column, truth = values[decoy == each, index], suspect[decoy == each]
            lines.append(f"    {name} {100 * gain[each, index]:.1f}"
                         f" {50 + 50 * separation(column, truth):.0f} {data.names[columns[index]]}"
                         f" {_outline(column[truth == 0])} | {_outline(column[truth == 1])}")
    return Share.of(odds, suspect, names[decoy]), lines


def _comparisons(capture: Capture, families: list[str]) -> list[Comparison]:
    """An arm is a design that a part of the flows were given. Its label is CLASS/NUMBER."""
    kinds = {label.kind for label in capture.labels}
    arms = {arm: own if (own := f"ordinary/{arm.partition('/')[2]}") in kinds else "ordinary"
            for arm in sorted(kinds) if "/" in arm and not arm.startswith("ordinary")}
    if arms:
        return [Comparison(f"{arm} {family}".strip(), arms[arm], arm, pattern) for arm in arms
                for family, pattern in [("", ""), *((f, pattern_of(f)) for f in families)]]
    return [*SOURCES, *(Comparison(each, "ordinary", "refracted", each) for each in families)]


def main() -> None:
    parser = argparse.ArgumentParser(prog="lab.classifier.budget", description=__doc__)
    parser.add_argument("folders", type=Path, nargs="+")
    parser.add_argument("--families", nargs="*", default=[],
                        help="also score these alone: `script`, or a pattern such as timing.server")
    parser.add_argument("--features", type=int, default=0, help=(
        "list so many for each decoy: share of gain, accuracy alone, name, p10 p50 p90 by class"))
    args = parser.parse_args()

    capture, shares = Capture(*args.folders), {}
    built: dict[tuple[str, str], dataset.Dataset] = {}
    for each in _comparisons(capture, args.families):
        classes = each.innocent, each.suspect
        pairs = dataset.pair_up(capture.labels, each.suspect, 1, each.innocent)
        if len(pairs) < _FEWEST_PAIRS:
            continue
        if classes not in built:
            built[classes] = dataset.build(capture, pairs, 1)
        share, lines = measure(built[classes], each.features, args.features * (not each.features))
        print(f"{each.name:28} {share}", *(f"\n{line}" for line in lines), flush=True)
        shares[each.name] = asdict(share)
    (args.folders[0] / FILE).write_text(json.dumps(shares))


if __name__ == "__main__":
    main()
