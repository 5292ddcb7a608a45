"""Scores a capture with classifiers like those that published systems were judged by.

They see far less than ours, and never replace it. Their features follow short descriptions of the
papers, so they only approximate the originals. See docs/design/classifier.md.
"""

import argparse
import sys
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Callable

import numpy as np
from sklearn.ensemble import RandomForestClassifier
from sklearn.tree import DecisionTreeClassifier
from threadpoolctl import threadpool_limits
from xgboost import XGBClassifier

from lab.classifier import budget, dataset
from lab.classifier.capture import Array, Capture, Label, Wire
from lab.classifier.features.sheet import Sheet
from lab.classifier.flow import PSH, Flow, first
from lab.errors import LabError
from lab.runtime import CORES, in_parallel

_FOLDS = 4
_FIRST_PACKETS = 30
_LENGTH_EDGES = list(range(5, 1505, 5))


def _summary(sheet: Sheet, flow: Flow) -> None:
    """Of packets' sizes and gaps, and of bursts in one direction."""
    packets = flow.wire.packets
    down, size = packets["from_server"] == 1, packets["length"].astype(float)
    burst = np.cumsum(np.diff(down, prepend=down[0]))
    for rows in (down, ~down, np.ones_like(down)):
        own = np.unique(burst[rows])
        sheet.add("bytes", size[rows].sum())
        for series in (size[rows], np.diff(flow.time[rows]), np.bincount(burst)[own],
                       np.bincount(burst, size)[own]):
            sheet.spread("", series)


def _histograms(sheet: Sheet, flow: Flow) -> None:
    for side in flow.sides:
        sheet.histogram("", side.length, _LENGTH_EDGES)


def _first_sizes(sheet: Sheet, flow: Flow) -> None:
    packets = flow.wire.packets[flow.wire.packets["length"] > 0]
    sheet.head("", packets["length"] * (1 - 2 * packets["from_server"].astype(int)), _FIRST_PACKETS)


def _connection(sheet: Sheet, flow: Flow) -> None:
    """The kinds of figure that tcptrace gives for each direction."""
    for side in flow.sides:
        counts = [side.data, side.bare, side.resent, side.has(PSH), side.packets["sack_blocks"]]
        for marks in counts:
            sheet.add("", np.count_nonzero(marks))
        sheet.add("bytes", side.length.sum())
        sheet.add("throughput", side.length.sum() / (flow.time[-1] + 1))
        sheet.add("idle", np.diff(side.time).max(initial=0))
        for series in (side.length[side.data], side.packets["window"].astype(float),
                       side.in_flight[side.data], side.delay_after(side.acked_packet)):
            sheet.spread("", series)


def _latency(sheet: Sheet, flow: Flow) -> None:
    """Of the answer to the first request, of the server's ACKs after it, and of the whole flow."""
    server = flow.server
    answers = server.record_start[server.record_start > flow.request + 0.9 * server.round_trip]
    delays = server.delay_after(server.acked_packet)[flow.late(server)]
    delays = delays[~np.isnan(delays)]
    sheet.add("answer", first(answers) - flow.request - server.round_trip)
    sheet.add("reaction", np.median(delays) - server.round_trip if len(delays) else np.nan)
    sheet.add("duration", flow.time[-1])


def _boosted() -> Any:
    return XGBClassifier(n_estimators=100, max_depth=3, learning_rate=0.1, n_jobs=1,
                         tree_method="hist")


@dataclass(frozen=True)
class Yardstick:
    extract: Callable[[Sheet, Flow], None]
    # Makes a classifier with scikit-learn's interface.
    model: Callable[[], Any]


YARDSTICKS = {
    "forest, connection statistics": Yardstick(
        _connection, lambda: RandomForestClassifier(random_state=0)),
    "boosted trees, summary statistics": Yardstick(_summary, _boosted),
    "boosted trees, length histograms": Yardstick(_histograms, _boosted),
    "boosted trees, first 30 sizes": Yardstick(_first_sizes, _boosted),
    "one threshold on a latency": Yardstick(
        _latency, lambda: DecisionTreeClassifier(max_depth=1, random_state=0)),
}


def measure(wire: Wire) -> list[Array]:
    """The features of each of YARDSTICKS."""
    flow, sheets = Flow(wire), [Sheet() for _ in YARDSTICKS]
    for sheet, yardstick in zip(sheets, YARDSTICKS.values()):
        yardstick.extract(sheet, flow)
    return [np.nan_to_num(sheet.values(), nan=-1) for sheet in sheets]


def judge(yardstick: Yardstick, labels: list[Label], values: Array) -> budget.Share:
    """One model for each decoy, cross-validated by client. Every second flow is a suspect."""
    suspect, decoy = np.arange(len(labels)) % 2, np.array([label.decoy for label in labels])
    fold = np.unique([label.client for label in labels], return_inverse=True)[1] % _FOLDS
    odds = np.zeros(len(labels))

    def fit(job: tuple[str, int]) -> None:
        taught, held = ((decoy == job[0]) & ((fold == job[1]) == out) for out in (False, True))
        if taught.any() and held.any():
            model = yardstick.model().fit(values[taught], suspect[taught])
            odds[held] = model.predict_proba(values[held])[:, 1] - 0.5

    with threadpool_limits(1):
        in_parallel(fit, [(each, k) for each in np.unique(decoy) for k in range(_FOLDS)], CORES)
    return budget.Share.of(odds, suspect, decoy)


def score(capture: Capture, kind: str, seed: int) -> dict[str, budget.Share]:
    """On the pairs of flows that our own classifier gets."""
    labels = [label for pair in dataset.pair_up(capture.labels, kind, seed) for label in pair]
    if not labels:
        raise LabError(f"no client has both ordinary and {kind} flows")
    flows = dataset.in_processes(lambda row: measure(capture.wire(labels[row].flow)), len(labels))
    return {name: judge(yardstick, labels, np.array(values))
            for (name, yardstick), values in zip(YARDSTICKS.items(), zip(*flows))}


def main() -> None:
    parser = argparse.ArgumentParser(prog="lab.classifier.published", description=__doc__)
    parser.add_argument("folders", type=Path, nargs="+")
    parser.add_argument("--flows", default="refracted", help="the label to tell from ordinary")
    parser.add_argument("--seed", type=int, default=1)
    args = parser.parse_args()
    for name, share in score(Capture(*args.folders), args.flows, args.seed).items():
        print(f"{name:36} {share}")


if __name__ == "__main__":
    try:
        main()
    except (LabError, OSError) as error:
        sys.exit(f"published: {error}")
