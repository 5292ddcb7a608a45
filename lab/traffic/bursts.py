"""Start times that come as a page's connections do: the document's first, and then two waves.

The shape is assumed. Each connection's decoy is drawn by itself.
"""

import random
from typing import Iterator

_CONNECTIONS = (3, 12)
# In seconds: from one wave to the next, and over which a wave's connections open.
_BETWEEN_WAVES, _WAVE = (0.15, 0.6), 0.04


def _page(start: float, dice: random.Random) -> Iterator[float]:
    yield start
    second = start + dice.uniform(*_BETWEEN_WAVES)
    third = second + dice.uniform(*_BETWEEN_WAVES)
    for _ in range(dice.randint(*_CONNECTIONS) - 1):
        yield dice.choice((second, third)) + dice.uniform(0, _WAVE)


def starts(decoys: list[str], rate: float, seconds: float, seed: int) -> list[tuple[float, str]]:
    """In order, and `rate` a second on average."""
    dice, now = random.Random(seed), 0.0
    times: list[float] = []
    while (now := now + dice.expovariate(2 * rate / sum(_CONNECTIONS))) < seconds:
        times += _page(now, dice)
    return [(time, dice.choice(decoys)) for time in sorted(times)]
