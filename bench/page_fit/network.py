"""Fits the page forecast's network to what followed each forecast in the model."""

import numpy
from numpy.typing import NDArray

Array = NDArray[numpy.float32]

# As in src/client/planning/page_forecast.hpp and page_signs.hpp.
SIGNS, SPANS, HIDDEN = 32, 8, 32
COLUMNS = SIGNS + 3 * SPANS
_UP_UNIT, _DOWN_UNIT = 300, 10e3
# The bytes that come are below the low outlook so often, and below the high one so often.
QUANTILES = (0.4, 0.75)
_BATCH, _STEPS, _RATE = 512, 30_000, 0.01


def _targets(rows: Array, quantiles: tuple[float, float]) -> tuple[Array, Array]:
    """What each output should give, and for those of bytes at which quantile."""
    up, down, exchanges = numpy.split(rows[:, SIGNS:], 3, axis=1)
    sums = numpy.hstack([up / _UP_UNIT, down / _DOWN_UNIT] * 2 + [exchanges])
    return numpy.log1p(sums), numpy.repeat(numpy.array(quantiles, numpy.float32), 2 * SPANS)


def _slope(errors: Array, levels: Array) -> Array:
    """Of the loss: the pinball loss for bytes, and for exchanges one whose least is the mean."""
    count = len(levels)
    return numpy.hstack([(errors[:, :count] > 0) - levels,
                         1 - numpy.exp(-errors[:, count:].clip(-2, None))])


def fit(rows: Array, seed: int, quantiles: tuple[float, float] = QUANTILES) -> tuple[Array, Array]:
    """The two layers, by Adam. Each row of a layer ends with its bias."""
    dice = numpy.random.default_rng(seed)
    mean, spread = rows[:, :SIGNS].mean(0), rows[:, :SIGNS].std(0) + 0.1
    signs = (rows[:, :SIGNS] - mean) / spread
    targets, levels = _targets(rows, quantiles)
    first = dice.normal(0, SIGNS**-0.5, (SIGNS, HIDDEN)).astype(numpy.float32)
    second = numpy.zeros((HIDDEN, targets.shape[1]), numpy.float32)
    weights = [first, numpy.zeros(HIDDEN, numpy.float32), second, targets.mean(0)]
    moments = [(numpy.zeros_like(each), numpy.ones_like(each) * 1e-3) for each in weights]
    for step in range(_STEPS):
        batch = dice.integers(len(rows), size=_BATCH)
        hidden = numpy.maximum(signs[batch] @ first + weights[1], 0)
        outer = _slope(hidden @ second + weights[3] - targets[batch], levels) / _BATCH
        inner = outer @ second.T * (hidden > 0)
        slopes = signs[batch].T @ inner, inner.sum(0), hidden.T @ outer, outer.sum(0)
        for weight, slope, (average, square) in zip(weights, slopes, moments):
            average += 0.1 * (slope - average)
            square += 0.01 * (slope**2 - square)
            weight -= _RATE * (1 - step / _STEPS) * (
                average / (numpy.sqrt(square) + 1e-6) + 0.01 * weight * (weight.ndim - 1))
    scaled = first / spread[:, None]
    return (numpy.vstack([scaled, weights[1] - mean @ scaled]).T,
            numpy.vstack([second, weights[3]]).T)
