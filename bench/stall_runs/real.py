"""Real daemons under a crowd's pages: two taps, and one relay with one shard."""

import os
import threading
import time
from collections import Counter
from contextlib import contextmanager
from dataclasses import replace
from statistics import mean
from typing import ContextManager, Iterator, Sequence

from bench import relay_pages
from bench.relay_pages import COUNTED_SECONDS, Layout, PagesRig
from bench.stall_runs.record import Run
from lab import stalls, station
from lab.network import BACKPLANE_INTERFACE, TAP_EAST, TAP_WEST
from lab.plan import Host, Options
from lab.runtime import Lab, in_background

# The slowest pages of a stalled station take over half a minute.
_PATIENCE_SECONDS = 40
_LOOK_EVERY_SECONDS = 0.25


def _layout() -> Layout:
    """With few cores, the shard has one, the taps have one, and the rig has the rest."""
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) >= 12:
        return Layout.usual(1, 2)
    rig = cores[:-2] or cores
    return Layout(cores[-1:], cores[-2:][:1], rig, rig, rig)


def _running(options: Options, lossless: tuple[str, ...]) -> ContextManager[PagesRig]:
    return relay_pages.running(replace(options, taps=2, relays=1), _layout(), lossless,
                               notes_waits=True)


def far_apart(seed: int, backplane_ms: float) -> ContextManager[PagesRig]:
    return _running(Options(seed=seed, backplane_ms=backplane_ms),
                    (TAP_WEST, TAP_EAST, BACKPLANE_INTERFACE))


def near_a_decoy(seed: int, nearest_ms: float) -> ContextManager[PagesRig]:
    """A tag's way to the shard is that of `bench relay`, polled ports and all."""
    return _running(Options(seed=seed, nearest_ms=nearest_ms), (TAP_WEST, TAP_EAST))


@contextmanager
def _looking(lab: Lab, since: float, rationing: list[float]) -> Iterator[None]:
    """From that calendar time on."""
    def look(over: threading.Event) -> None:
        while not over.wait(max(since - time.time(), _LOOK_EVERY_SECONDS)):
            if series := station.metrics(lab, lab.plan.relays[0]):
                rationing.append(series["refract_relay_rationing_shards"])

    with in_background(look):
        yield


def step(rig: PagesRig, name: str, rate: float, victims: Sequence[Host] = ()) -> Run:
    """The victims stall from the first page until the last has ended."""
    lab, kind, counted_from = rig.lab, stalls.Stalls(), 0.0
    rationing: list[float] = []

    @contextmanager
    def beside(since: float) -> Iterator[None]:
        nonlocal counted_from
        counted_from = since - time.time() + time.monotonic()
        for host in victims:
            stalls.start(lab, host, kind)
        with _looking(lab, since, rationing):
            yield

    try:
        done = rig.step(rate, patience=_PATIENCE_SECONDS, beside=beside)
    finally:
        for host in victims:
            stalls.stop(lab, host)
    return Run(
        name, rate, done.carried, done.pages,
        Counter(done.handoffs), done.wire,
        {"shards": done.shard_cores, "taps": done.tap_cores}, mean(rationing), done.direct,
        {host.name: (kind.share, stalls.share_of(stalls.made(lab, host), counted_from,
                                                 counted_from + COUNTED_SECONDS))
         for host in victims},
        done.frames_missed, done.links_late_p99_ms)
