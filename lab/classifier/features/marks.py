"""Pieces of a flow that would recur if flows were replayed from a finite store of visits."""

import zlib
from dataclasses import dataclass

import numpy as np

from lab.classifier.capture import Array
from lab.classifier.features.records import turns
from lab.classifier.flow import Flow, Side

_MOST_TOKENS = 40
_SKETCH_LENGTH = 6


@dataclass(frozen=True)
class Marks:
    tokens: dict[str, Array]  # Hashes, to be matched exactly.
    sketches: dict[str, Array]  # Short vectors, to be matched nearly.


def extract(flow: Flow) -> Marks:
    marks = Marks({}, {})
    for side in flow.sides:
        _add_side(marks, flow, side)
    hello = flow.wire.opening[0]
    marks.tokens["hello_words"] = _runs(hello[11:76].astype(np.int64), 6)
    marks.sketches["outline"] = np.log1p(
        [flow.time[-1], *(side.record_length.sum() for side in flow.sides),
         *(len(side.records) for side in flow.sides)])
    return marks


def add_lengths(marks: Marks, side: str, lengths: Array) -> None:
    """The marks that need nothing but one side's record lengths after the handshake."""
    telling = lengths[(lengths > 100) & (lengths < 16401)]
    tokens = {
        "bytes": np.array([lengths.sum()]),
        "all_lengths": np.array([zlib.crc32(lengths.tobytes())]),
        "length": _runs(telling, 1),
        "length_pair": _runs(telling, 2),
        "length_triple": _runs(telling, 3),
        "step_pair": _runs(np.diff(telling), 2),
    }
    marks.tokens.update({f"{side}_{name}": value for name, value in tokens.items()})
    marks.sketches[f"{side}_lengths"] = _sketch(telling)


def _add_side(marks: Marks, flow: Flow, side: Side) -> None:
    sent = side.record_start > flow.finished
    lengths = side.record_length[sent]
    add_lengths(marks, side.name, lengths)
    totals = turns(flow, side).astype(np.int64)
    gaps = np.diff(side.record_start[sent])
    pauses = gaps[gaps > 100]
    tokens = {
        "turn": _runs(totals[totals > 1000], 1),
        "turn_pair": _runs(totals[totals > 1000], 2),
        "pause": _runs((pauses / 2).astype(np.int64), 1),
        "pause_pair": _runs((pauses / 8).astype(np.int64), 2),
        "length_and_gap": _runs(lengths[1:][gaps > 20] << 16 | gaps[gaps > 20].astype(int) >> 3, 1),
    }
    sketches = {"turns": totals, "pauses": pauses}
    marks.tokens.update({f"{side.name}_{name}": value for name, value in tokens.items()})
    for name, values in sketches.items():
        marks.sketches[f"{side.name}_{name}"] = _sketch(values)


def _runs(values: Array, length: int) -> Array:
    """A hash of each run of `length` neighbours, without repeats."""
    values = values[:_MOST_TOKENS + length]
    count = max(len(values) - length + 1, 0)
    hashes = np.zeros(count, np.int64)
    for offset in range(length):
        hashes = hashes * 1_000_003 + values[offset:offset + count]
    return np.unique(hashes)


def _sketch(values: Array) -> Array:
    padded = np.append(values[:_SKETCH_LENGTH], np.zeros(_SKETCH_LENGTH))
    return np.asarray(np.log1p(padded[:_SKETCH_LENGTH]))
