"""Scores a capture: python3 -m lab.classifier FOLDER. Writes FOLDER/scores.json and plots."""

import argparse
import json
import sys
from dataclasses import asdict
from pathlib import Path

import numpy as np

from lab.classifier import dataset, models, published, tells
from lab.classifier.capture import Capture, Label
from lab.classifier.flaws import FLAWS
from lab.classifier.flow import Flow
from lab.classifier.plots import plot_tells
from lab.classifier.scenarios import KILLS_FILE
from lab.classifier.scores import Score, Scores, score
from lab.classifier.users import score_users
from lab.errors import LabError

_FEWEST_PAIRS = 30
_PAIRS_FOR_A_FLAW = 1000
_PAIRS_FOR_THE_NULL = 5000
_TELLS_SHOWN = 25
_KILLS_TO_BE_SURE = 4  # The relays die in turn.


def _show(title: str, scores: Scores) -> None:
    print(f"\n{title}: {scores.overall}")
    print(f"  {scores.features:,} features, {scores.training_flows:,} training flows, "
          f"{scores.clients} clients; chose {scores.model}")
    print("  validation:", ", ".join(f"{n} {v:.1%}" for n, v in scores.validation.items()))
    for group in scores.groups.values():
        for name, each in group.items():
            print(f"  {name:10} {each}")
    print("  so many of one user's flows together:", ", ".join(
        f"{size}: {each.accuracy:.1f}%" for size, each in scores.by_pool_size.items()))
    print(f"  caught at 0.1% false alarms: {scores.hits_at_rare_alarms:.2f}%", flush=True)


def _alive_at_a_kill(capture: Capture, folders: list[Path]) -> list[Label]:
    """A long flow is likelier to lose its relay, so ordinary ones are sampled the same way."""
    kills = {client: np.array(times) for folder in folders
             for client, times in json.loads((folder / KILLS_FILE).read_text()).items()}
    draw = np.random.default_rng(0)

    def survives(label: Label) -> bool:
        flow = Flow(capture.wire(label.flow))
        offsets = (kills[label.client] - label.start_ns) / 1e6
        met = np.count_nonzero((offsets > flow.request) & (offsets < flow.time[-1]))
        return bool(draw.random() < met / _KILLS_TO_BE_SURE)

    return [label for label in capture.labels if label.kind != "ordinary" or survives(label)]


def _test_class(capture: Capture, kind: str, folders: list[Path], seed: int) -> Scores | None:
    folder = folders[0]
    labels = _alive_at_a_kill(capture, folders) if kind == "orphaned" else capture.labels
    pairs = dataset.pair_up(labels, kind, seed)
    if len(pairs) < _FEWEST_PAIRS:
        print(f"\n{kind} against ordinary: only {len(pairs)} pairs of flows, too few to score")
        return None
    data = dataset.build(capture, pairs, seed)
    scores = score(data, models.judge(data, seed))
    _show(f"{kind} against ordinary", scores)
    found = tells.find(data)
    lines = [tells.HEADING, *map(str, found)]
    (folder / f"tells-{kind}.txt").write_text("\n".join(lines) + "\n")
    plot_tells(found, kind, folder / f"tells-{kind}.png")
    print("\n".join(lines[:_TELLS_SHOWN + 1]) if found else "  no single feature differs")
    return scores


def _published_rows(capture: Capture, kind: str, seed: int) -> dict[str, Score]:
    print(f"\n{kind} against ordinary, by classifiers like the published systems':")
    shares = published.score(capture, kind, seed)
    for name, share in shares.items():
        print(f"  {name:36} {share}", flush=True)
    return {name: share.overall for name, share in shares.items()}


def _run_controls(capture: Capture, seed: int) -> dict[str, Scores]:
    pairs = dataset.pair_up(capture.labels, "ordinary", seed)
    results = {}
    print("\ncontrols, on ordinary flows alone:")
    for name, flaw in [("no flaw", None), *FLAWS.items()]:
        count = _PAIRS_FOR_A_FLAW if flaw else _PAIRS_FOR_THE_NULL
        data = dataset.build(capture, pairs[:count], seed, flaw)
        results[name] = score(data, models.judge(data, seed))
        print(f"  {name:15} {results[name].overall}", flush=True)
    return results


def main() -> None:
    parser = argparse.ArgumentParser(prog="lab.classifier", description=__doc__)
    parser.add_argument("folder", type=Path, help="holds wire.pcap and labels.csv")
    parser.add_argument("more", type=Path, nargs="*", help="the same of the lab's other clients")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--classes", nargs="*", default=["refracted", "fallback"],
                        help="the labels to tell from ordinary")
    parser.add_argument("--no-controls", action="store_true")
    args = parser.parse_args()

    capture = Capture(args.folder, *args.more)
    folders = [args.folder, *args.more]
    classes = {kind: _test_class(capture, kind, folders, args.seed) for kind in args.classes}
    yardsticks = _published_rows(capture, args.classes[0], args.seed) if any(
        classes[kind] for kind in args.classes[:1]) else {}
    controls = {} if args.no_controls else _run_controls(capture, args.seed)
    (args.folder / "scores.json").write_text(json.dumps({
        "version": 1,
        "classes": {kind: asdict(scores) for kind, scores in classes.items() if scores},
        "published": {name: asdict(score) for name, score in yardsticks.items()},
        "users": asdict(score_users(capture.labels, args.seed)),
        "controls": {name: asdict(scores.overall) for name, scores in controls.items()},
    }))


if __name__ == "__main__":
    try:
        main()
    except (LabError, OSError) as error:
        sys.exit(f"classifier: {error}")
