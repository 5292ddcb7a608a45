"""The sites that real browsers load, as a pure function of a seed.

Each site has two pages. The first meets a cold cache, and the second reuses much of the first.
docs/reference/traffic.md gives the source of each figure, and says which are assumed.
"""

import itertools
import math
import random
from dataclasses import dataclass, replace
from pathlib import Path
from statistics import NormalDist
from typing import Iterator, Sequence

import numpy

from lab.errors import LabError
from lab.traffic.sites import ORIGIN, SURVEYED

# Nothing may be tuned on the held-out third, which is loaded only when it is asked for.
SITES = {"tuning": 48, "held-out": 24}
_DEBIAN = {"tuning": ("python", "postgres", "ikiwiki"), "held-out": ("httpd", "sqlite")}
_DEBIAN_EVERY = 6

_PERCENTILES = (0.1, 0.25, 0.5, 0.75, 0.9)
_KILOBYTES = (445, 990, 2019, 4042, 8082)
_REQUESTS = (23, 41, 70, 102, 168)
_CONNECTIONS = (5, 8, 13, 20, 33)
_DEPTH = (1.5, 2, 3, 4, 6)
# A host that speaks HTTP/1.1 takes several connections.
_HOSTS_PER_CONNECTION = 0.75
_OWN_HTTP1, _OTHERS_HTTP1, _OWN_REQUESTS = 0.4, 0.15, 0.45
_NAMED_BY_DOCUMENT, _BLOCKING_SCRIPTS = 0.6, 0.5
# By extension: requests in the median page, mean kilobytes, and the share that a second page keeps.
_KINDS = {"gif": (22, 40, 0.3), "js": (21, 22, 0.9), "css": (7, 10, 0.9), "bin": (19, 10, 0.3)}
_SMALLEST = 100
# Above all that browsers refuse, and below those that the kernel hands out.
_FIRST_PORT = 20000


@dataclass(frozen=True)
class Host:
    """Each has its own port, or a browser would join the connections to their one address."""

    name: str
    port: int
    http2: bool

    @property
    def url(self) -> str:
        return f"https://{self.name}:{self.port}"


@dataclass(frozen=True)
class Resource:
    host: Host
    path: str
    size: int
    # The place in the page of the document or script that asks for it.
    parent: int = 0
    # It is in the document's head, and nothing that comes after it runs before it.
    blocks: bool = False

    @property
    def url(self) -> str:
        return f"{self.host.url}/{self.path}"

    @property
    def kind(self) -> str:
        return self.path.rpartition(".")[2]


@dataclass(frozen=True)
class Page:
    """The document comes first. Of a page of Debian's, it is all that is known beforehand."""

    name: str
    cached: bool
    resources: tuple[Resource, ...]


@dataclass(frozen=True)
class Site:
    name: str
    hosts: tuple[Host, ...]
    pages: tuple[Page, Page]
    debian_root: Path | None = None


def _at(figures: Sequence[float], share: float) -> float:
    """Log-normal between the percentiles, and on to the 5th and the 95th."""
    z, logs = [NormalDist().inv_cdf(each) for each in _PERCENTILES], numpy.log(figures)
    wanted = NormalDist().inv_cdf(min(max(share, 0.05), 0.95))
    low = min(max(int(numpy.searchsorted(z, wanted)) - 1, 0), len(z) - 2)
    return math.exp(logs[low] + (wanted - z[low]) * (logs[low + 1] - logs[low])
                    / (z[low + 1] - z[low]))


def _shares(sizes: Sequence[float], dice: random.Random) -> list[float]:
    """Evenly spread, so that every seed has the whole range, and tending to rise with `sizes`."""
    ranks = numpy.argsort(numpy.argsort([size + dice.gauss(0, 0.3) for size in sizes]))
    return [(int(rank) + dice.random()) / len(sizes) for rank in ranks]


def _first_page(hosts: Sequence[Host], size: float, requests: int, depth: int,
                dice: random.Random) -> list[Resource]:
    kinds = ["js"] * (depth - 1)
    kinds += dice.choices(list(_KINDS), [each[0] for each in _KINDS.values()], k=requests - depth)
    weights = [_KINDS[kind][1] * dice.lognormvariate(0, 1.5) for kind in kinds]
    document = min(int(dice.lognormvariate(math.log(18e3), 0.8)), int(size / 2))
    others = [1 / rank for rank in range(1, len(hosts))]
    # Every host is used, if there are requests enough.
    places = [*hosts[1:], *(hosts[0] if dice.random() < _OWN_REQUESTS else
                            dice.choices(hosts[1:], others)[0]
                            for _ in range(len(kinds) - len(others)))]
    dice.shuffle(places)
    page, levels = [Resource(hosts[0], "first.html", document)], [0]
    scripts: list[int] = []
    for number, (kind, weight, host) in enumerate(zip(kinds, weights, places), 1):
        if number < depth:
            parent = number - 1
        elif number == depth or kind == "css" or dice.random() < _NAMED_BY_DOCUMENT:
            parent = number - 1 if number == depth else 0
        else:
            parent = dice.choice(scripts or [0])
        levels.append(levels[parent] + 1)
        if kind == "js" and levels[-1] < depth:
            scripts.append(number)
        share = int((size - document) * weight / sum(weights))
        blocks = not parent and (kind == "css" or kind == "js" and
                                 dice.random() < _BLOCKING_SCRIPTS)
        page.append(Resource(host, f"{number}.{kind}", max(share, _SMALLEST), parent, blocks))
    return page


def _second_page(first: Sequence[Resource], dice: random.Random) -> list[Resource]:
    return [replace(first[0], path="second.html"),
            *(each if dice.random() < _KINDS[each.kind][2] else
              replace(each, path=f"new-{each.path}") for each in first[1:])]


def _host(site: str, number: int, ports: Iterator[int], dice: random.Random) -> Host:
    return Host(f"{site}-{number}.{ORIGIN.server_name}", next(ports),
                dice.random() >= (_OTHERS_HTTP1 if number else _OWN_HTTP1))


def _pages(name: str, first: Sequence[Resource], second: Sequence[Resource]) -> tuple[Page, Page]:
    return Page(f"{name}/first", False, tuple(first)), Page(f"{name}/second", True, tuple(second))


def debian_root(name: str) -> Path:
    root = Path(SURVEYED[name].root)
    if not root.is_dir():
        raise LabError(f"{root} is missing: install what packaging/surveyed-packages.txt lists")
    return root


def _debian_site(name: str, root: Path, ports: Iterator[int], dice: random.Random) -> Site:
    host = _host(name, 0, ports, dice)
    first, second = ([Resource(host, str(path.relative_to(root)), path.stat().st_size)]
                     for path in dice.sample(sorted(root.rglob("*.html")), 2))
    return Site(name, (host,), _pages(name, first, second), root)


def sites(seed: int, part: str, most: int | None = None) -> list[Site]:
    """In an order of which every beginning has small sites and large ones."""
    dice, ports = random.Random(f"{seed} {part}"), itertools.count(_FIRST_PORT)
    count = SITES[part] - SITES[part] // _DEBIAN_EVERY
    golden = numpy.argsort(numpy.argsort((0.5 + 0.618034 * numpy.arange(count)) % 1))
    sizes = [(int(rank) + dice.random()) / count for rank in golden]
    shapes = zip(sizes, *(_shares(sizes, dice) for _ in range(3)))
    debian = itertools.cycle(_DEBIAN[part])
    found = []
    for number in range(SITES[part])[:most]:
        name = f"{part}{number}"
        if number % _DEBIAN_EVERY == _DEBIAN_EVERY // 2:
            found.append(_debian_site(name, debian_root(next(debian)), ports, dice))
            continue
        size, requests, connections, depth = next(shapes)
        hosts = tuple(_host(name, each, ports, dice) for each in range(
            round(_HOSTS_PER_CONNECTION * _at(_CONNECTIONS, connections))))
        first = _first_page(hosts, 1e3 * _at(_KILOBYTES, size), round(_at(_REQUESTS, requests)),
                            round(_at(_DEPTH, depth)), dice)
        found.append(Site(name, hosts, _pages(name, first, _second_page(first, dice))))
    return found
