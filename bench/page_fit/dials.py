"""Fits the page forecast's dials by an evolution strategy.

Each page is loaded several times from the same state, with the dials moved at random, and the dials
then move toward the better loads. The loss is the wait, plus a price for bytes and one for flows.
"""

import sys
from collections import defaultdict
from dataclasses import replace
from typing import Iterator

import numpy

from bench import model
from bench.page_fit.crowd import PAGES, Crowd, Kind
from bench.page_fit.network import Array
from bench.page_fit.weights import Weights, rows
from bench.users import Line

# The usual value of each sign that moves the dials, and how far a weight of it is tried.
_USUAL = numpy.array([2, 1.8, 1.9, 0.9, 2.6, 0.9, 0.3, 0.2, 0, 0.1, 2])
_STEPS = 0.08 / numpy.array([0.8, 1.3, 1.1, 1.3, 0.7, 0.6, 0.6, 0.35, 0.3, 0.5, 0.9])
_BIAS_STEP = 0.2
_TRIALS = 4
_RATE = 16
_LARGEST_DIFFERENCE = 0.45
_FAILED_SECONDS = 100


def _moves(noise: Array) -> Array:
    """A move of a sign's weight leaves the dial as it is at that sign's usual value."""
    weights = noise[..., :-1] * _STEPS
    bias = noise[..., -1] * _BIAS_STEP - weights @ _USUAL
    return numpy.concatenate([weights, bias[..., None]], axis=-1)


def _loss(kind: Kind, visit_bytes: Array, load: Line) -> float:
    """A visit costs its decoy's mean. Its own size is luck, which would only add noise."""
    time = (load["seconds"] if load["ok"] else _FAILED_SECONDS) / kind.seconds
    wait = (1 - kind.for_median) * time**0.3 / 0.3 + kind.for_median * 1.1 / (1 + time**-7)
    return float(wait + (kind.per_megabyte * visit_bytes / 1e6 + kind.per_flow) @ load["flows"])


def fit(weights: Weights, crowd: Crowd, steps: int, seed: int) -> Iterator[Weights]:
    """The weights after each step."""
    dice = numpy.random.default_rng(seed)
    dials, mean = weights.dials.copy(), weights.dials.copy()
    spent: dict[str, list[list[float]]] = defaultdict(list)
    for step in range(steps):
        users = crowd.browsing()
        noise = dice.standard_normal((len(users), PAGES, _TRIALS, *dials.shape), numpy.float32)
        answers = model.play([{**user, "weights": weights.for_model(), "dials": rows(dials + moves)}
                              for (_, user), moves in zip(users, _moves(noise))])
        pages = [(kind, loads)
                 for (kind, _), answer in zip(users, answers) for loads in answer["lines"]]
        for kind, loads in pages:
            spent[kind.station].append([*loads[0]["flows"], loads[0]["wire"]])
        visit_bytes = {
            station: numpy.linalg.lstsq(table[:, :-1], table[:, -1], rcond=None)[0].clip(10e3)
            for station, table in zip(spent, map(numpy.array, spent.values()))}
        losses = numpy.array([[_loss(kind, visit_bytes[kind.station], load) for load in loads]
                              for kind, loads in pages])
        worse = (losses - losses.mean(1, keepdims=True)).clip(-_LARGEST_DIFFERENCE,
                                                              _LARGEST_DIFFERENCE)
        slope = numpy.tensordot(worse.ravel() / worse.size, noise.reshape(-1, *dials.shape), 1)
        dials -= _RATE * (1 - 0.7 * step / steps) * _moves(slope)
        mean += (dials - mean) * 5 / (step + 5)
        print(f"step {step + 1} of {steps}: loads differ by {worse.std():.3f}", file=sys.stderr)
        yield replace(weights, dials=mean)
