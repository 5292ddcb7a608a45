"""Fits the page forecast's dials by an evolution strategy.

Each page is loaded twice from the same state, with the dials moved at random one way and the other,
and the dials then move toward the better loads. The loss is the wait, plus a price for bytes and
one for flows. Each kind of user has its own prices, which rise while it is over its budgets.
"""

import math
import sys
from dataclasses import replace

import numpy

from bench import model
from bench.page_fit.crowd import KINDS, PAGES, USUAL_PAGE, Crowd, Kind
from bench.page_fit.network import Array
from bench.page_fit.weights import Weights, rows
from bench.users import Line

# The usual value of each sign that moves the dials, and how far a weight of it is tried.
_USUAL = numpy.array([2.2, 1.8, 2.2, 0.9, 2.6, 0.9, 0.5])
_STEPS = 0.1 / numpy.array([0.8, 1.3, 1.3, 1.3, 0.7, 0.8, 0.6])
_BIAS_STEP = 0.25
_RATE = 12
_LARGEST_DIFFERENCE = 0.7
_FAILED_SECONDS = 100


def _moves(noise: Array) -> Array:
    """A move of a sign's weight leaves the dial as it is at that sign's usual value."""
    weights = noise[..., :-1] * _STEPS
    bias = noise[..., -1] * _BIAS_STEP - weights @ _USUAL
    return numpy.concatenate([weights, bias[..., None]], axis=-1)


def _loss(kind: Kind, prices: Array, load: Line) -> float:
    time = (load["seconds"] if load["ok"] else _FAILED_SECONDS) / kind.seconds
    wait = (1 - kind.for_median) * time**0.3 / 0.3 + kind.for_median * 2 / (1 + time**-2.6)
    return float(wait + prices @ [load["wire"] / 1e6, load["flows"]])


def _spent(kind: Kind, loads: list[Line]) -> Array:
    """The shares of its two budgets, for a page of the usual size."""
    spent = [[load["wire"] / 1e6 / kind.megabytes, load["flows"] / kind.flows] for load in loads]
    slopes, levels = numpy.polyfit([load["bytes_down"] for load in loads], spent, 1)
    return numpy.array(levels + slopes * USUAL_PAGE)


def fit(weights: Weights, crowd: Crowd, steps: int, seed: int) -> Weights:
    dice = numpy.random.default_rng(seed)
    dials, mean = weights.dials.copy(), weights.dials.copy()
    prices = {kind: numpy.array([kind.per_megabyte, kind.per_flow]) for kind in KINDS}
    for step in range(steps):
        users = crowd.browsing()
        noise = dice.standard_normal((len(users), PAGES, *dials.shape), numpy.float32)
        answers = model.play([
            {**user, "weights": weights.for_model(),
             "dials": [[rows(dials + move), rows(dials - move)] for move in moves]}
            for (_, user), moves in zip(users, _moves(noise))])
        pairs = [(kind, line, line["other"])
                 for (kind, _), answer in zip(users, answers) for line in answer["lines"]]
        losses = numpy.clip([_loss(kind, prices[kind], one) - _loss(kind, prices[kind], other)
                             for kind, one, other in pairs],
                            -_LARGEST_DIFFERENCE, _LARGEST_DIFFERENCE)
        slope = numpy.tensordot(losses / 2 / len(pairs), noise.reshape(-1, *dials.shape), 1)
        dials -= _RATE * (1 - 0.7 * step / steps) * _moves(slope)
        mean += (dials - mean) * 5 / (step + 5)
        for kind in KINDS:
            loads = [load for each, *pair in pairs if each == kind for load in pair]
            excess = numpy.clip(_spent(kind, loads) - 1, -0.2, 0.2)
            prices[kind] *= numpy.exp(excess * [1, 2] * len(loads) / 1000)
        wait = math.exp(numpy.mean([math.log(one["seconds"]) for _, one, _ in pairs]))
        print(f"step {step + 1} of {steps}: {wait:.2f} s", file=sys.stderr)
    return replace(weights, dials=mean)
