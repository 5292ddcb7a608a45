"""The page forecast's weights, as the client's source has them."""

import re
import textwrap
from dataclasses import dataclass
from typing import Any

import numpy

from bench.page_fit.network import HIDDEN, SIGNS, SPANS, Array
from bench.users import Line
from lab.runtime import ROOT

SOURCE = ROOT / "src" / "client" / "planning" / "page_weights.cpp"
# As in src/client/planning/page_forecast.hpp. So many of the signs move the dials.
DIALS, DIAL_SIGNS = 22, 11
_SHAPES = (HIDDEN, SIGNS + 1), (5 * SPANS, HIDDEN + 1), (DIALS, DIAL_SIGNS + 1)
_TEXT = """// `./run bench fit_pages` reads and rewrites this file. Do not edit it.

#include "client/planning/page_forecast.hpp"

namespace refract::client {

// clang-format off
// NOLINTBEGIN
constexpr PageWeights kLearnedPageWeights{
%s};
// NOLINTEND
// clang-format on

}  // namespace refract::client
"""


def rows(layer: Array) -> Any:
    """As the client has them. Here a layer has a row for each output."""
    return layer.swapaxes(-1, -2).astype(float).round(3).tolist()


@dataclass(frozen=True)
class Weights:
    hidden: Array
    sums: Array
    dials: Array

    def for_model(self) -> Line:
        return {name: rows(layer) for name, layer in vars(self).items()}


def read() -> Weights:
    numbers = numpy.array(re.findall(r"-?\d+\.\d+", SOURCE.read_text()), numpy.float32)
    ends = numpy.cumsum([numpy.prod(shape) for shape in _SHAPES])
    return Weights(*(part.reshape(shape[::-1]).T
                     for part, shape in zip(numpy.split(numbers, ends), _SHAPES)))


def _braced(numbers: Array) -> str:
    if numbers.ndim > 1:
        return "{{\n%s}},\n" % "".join(map(_braced, numbers))
    return textwrap.fill("{%s}," % ", ".join(f"{each:.3f}" for each in numbers), 100,
                         initial_indent="  ", subsequent_indent="   ") + "\n"


def write(weights: Weights) -> None:
    SOURCE.write_text(_TEXT % "".join(f".{name} = {_braced(layer.T)}"
                                      for name, layer in vars(weights).items()))
