"""Each part is one lab under one kind of trouble."""

import json
import time
from collections import Counter
from dataclasses import dataclass, field, replace
from functools import partial
from typing import Callable, NamedTuple

from bench.fleet_runs import crowd
from lab import (bystanders, hook, links, losses, session, stalls, states, station, surveyed,
                 throttle, traffic)
from lab.network import DOMESTIC_NAME
from lab.plan import Options, Plan
from lab.promises import record, schedule, trial
from lab.promises.proxy import DIRECT, TUNNELLED, Via
from lab.promises.record import Load, Row
from lab.promises.schedule import Fault
from lab.promises.verdict import OTHERS, Verdict
from lab.runtime import Lab, wait_until
from lab.systems import SYSTEMS
from lab.wiring import BACKPLANE, INTERNET

Play = Callable[[Lab, float], Verdict]
Draw = Callable[[Plan, int, float], list[Fault]]

_FAULTS_PER_SECOND = 5 / 6
# Long enough for the client of a flow that died at the end to give up, and to be answered.
_SETTLE_SECONDS = 35
# The load goes on after the last fault, for longer than service may take to come back.
_LAST_SECONDS = 15
# The relays' quota as a multiple of their mean use, and the seconds for which it holds.
_USUAL_CAP, _DIP_CAP = 1.25, 0.6
_WARM_UP, _UNCAPPED, _BEFORE_DIP, _DIP = 15, 20, 15, 37
_READING_SECONDS = (3, 10)
# Sessions come up by BIRD's own timers, which differ from run to run.
_ROUTER_RESTART_NS = 5 * 10**9
# The lab takes up to 0.3 s to stop a tap, and BFD as long to notice.
_DEATH_NS = 10**9


@dataclass
class Run:
    """What the figures need of one lab. It is saved as JSON, so that machines can share a check."""

    part: str
    seed: int
    counts: Counter[str]
    samples: dict[str, list[float]] = field(default_factory=dict)  # in seconds


def _under(faults: list[Fault], lab: Lab, seconds: float = 3, bypass: bool = False,
           varied: bool = False, settle: float = _SETTLE_SECONDS) -> Verdict:
    verdict = trial.run(lab, faults, seconds=seconds, bypass=bypass, settle=settle,
                        traced=True, varied=varied)
    clients = {client.name: client for client in lab.plan.clients}

    def explained(ends: list[Row]) -> bool:
        return states.was_told_why(lab, clients[ends[0]["client"]], ends[0]["end_ns"])

    verdict.counts["streams_unserved"] = sum(not explained(ends) for what in OTHERS
                                             for ends in verdict.cases[what])
    verdict.counts["faults"] = len(faults)
    verdict.counts["faults_at_steps"] = sum(bool(each.step) for each in faults)
    verdict.cases["stalls"] = [(each.end_ns - each.start_ns) / 1e9 for each in faults
                               if each.kind == "stall"]
    return verdict


def _overlapping(lab: Lab, seconds: float) -> Verdict:
    count = round(seconds * _FAULTS_PER_SECOND)
    return _under(schedule.draw(lab.plan, lab.plan.seed, count, seconds), lab, bypass=True)


def _scheduled(draw: Draw, varied: bool = False) -> Play:
    return lambda lab, seconds: _under(draw(lab.plan, lab.plan.seed, seconds), lab, varied=varied)


def _recovering(draw: Draw, load: Load, lab: Lab, seconds: float) -> Verdict:
    """With no fault, the trouble is a relay's limits, and it may refuse anyone."""
    faults = draw(lab.plan, lab.plan.seed, seconds)
    if draw in (schedule.outages, schedule.dead_ends):
        load = replace(load, outages=max(each.at + each.seconds for each in faults))
    verdict = trial.run(lab, faults, seconds=_LAST_SECONDS if faults else seconds,
                        settle=_SETTLE_SECONDS, traced=True, varied=True, load=load, recovers=True,
                        has_room=bool(faults))
    verdict.counts["faults"] = len(faults)
    return verdict


def _lasting(lab: Lab, seconds: float) -> Verdict:
    """The record goes on until the longest visits have ended."""
    faults = schedule.lone_crashes(lab.plan, lab.plan.seed, seconds)
    return _under(faults, lab, settle=_SETTLE_SECONDS + surveyed.LONGEST_STAY)


def _lossy(share: float, lab: Lab, seconds: float) -> Verdict:
    with links.changing(lab) as conditions:
        conditions.backplane_loss = share
    return _under([], lab, seconds)


def _stalling(lab: Lab, seconds: float) -> Verdict:
    """Every node's machine stalls. The judges are told of no fault, so nothing is excused."""
    before = losses.frames(lab)
    with stalls.stalling(lab, lab.plan.nodes):
        verdict = _under([], lab, seconds)
    verdict.counts["frames_lost"] = (losses.frames(lab) - before).total()
    verdict.counts["hosts_stalled"] = sum(bool(stalls.made(lab, node)) for node in lab.plan.nodes)
    return verdict


def _routed(lab: Lab, seconds: float) -> Verdict:
    faults = schedule.among_routers(lab.plan, lab.plan.seed, seconds)
    with bystanders.sending(lab) as missing:
        verdict = _under(faults, lab, _LAST_SECONDS)
    (trial.evidence(lab) / "missing.json").write_text(json.dumps(missing))
    restarts = [range(each.start_ns, each.end_ns + _ROUTER_RESTART_NS) for each in faults
                if each.kind == "router"]
    deaths = [range(each.start_ns, each.start_ns + _DEATH_NS) for each in faults
              if each.kind == "wipe"]
    for sent in missing.values():
        verdict.counts["datagrams_lost_otherwise"] += all(sent not in span
                                                          for span in (*restarts, *deaths))
        is_routers = any(sent in span for span in restarts)
        verdict.counts["datagrams_lost_with_a_router" if is_routers else "datagrams_lost"] += 1
    verdict.counts.update(f"links_{state}" for _, _, state in hook.changes(lab))
    return verdict


def _play_dip(lab: Lab, after: float) -> int:
    """Returns when the dip ended."""
    pids = [lab.pid(relay, station.JOB) or 0 for relay in lab.plan.relays]
    time.sleep(_WARM_UP)
    before = sum(map(throttle.cpu_seconds, pids))
    time.sleep(_UNCAPPED)
    mean = (sum(map(throttle.cpu_seconds, pids)) - before) / _UNCAPPED / len(pids)
    for cap, seconds in ((_USUAL_CAP, _BEFORE_DIP), (_DIP_CAP, _DIP), (_USUAL_CAP, after)):
        began = time.time_ns()
        with throttle.capped(dict.fromkeys(pids, cap * mean)):
            time.sleep(seconds)
    return began


def _dip(lab: Lab, seconds: float) -> Verdict:
    """Users browse while the relays have a quota of CPU, which is too small for a while."""
    clients = lab.plan.clients
    with record.watching(lab):
        traffic.start_ordinary(lab, len(clients) / 2, lab.plan.seed)
        for user, client in enumerate(clients):
            crowd.browse(lab, client, user, _WARM_UP + _UNCAPPED + _BEFORE_DIP + _DIP + seconds,
                         _READING_SECONDS)
        ended = _play_dip(lab, seconds)
        traffic.stop_ordinary(lab)
        wait_until(lambda: not any(lab.pid(client, crowd.JOB) for client in clients),
                   "the last pages", 180)
        time.sleep(_SETTLE_SECONDS)
    verdict = trial.judge(lab, [])
    loads = [load for client in clients for load in crowd.loads(lab, [client]) if load["ok"]
             or not states.was_told_why(lab, client, states.end_of(load))]
    verdict.counts["failures_told_why"] = len(crowd.loads(lab, clients)) - len(loads)
    verdict.counts["pages"] = len(loads)
    verdict.counts["failures_before_dip"] = sum(
        not load["ok"] and load["start_ns"] + (load["seconds"] + _DIP) * 1e9 < ended
        for load in loads)
    verdict.cases["pages_after_dip"] = [load["seconds"] for load in loads
                                        if load["start_ns"] > ended]
    verdict.cases["pages_before_dip"] = [load["seconds"] for load in loads
                                         if load["start_ns"] < ended - _DIP * 1e9]
    verdict.cases["failures_after_dip"] = [(load["start_ns"] - ended) / 1e9 + load["seconds"]
                                           for load in loads if not load["ok"]]
    return verdict


class Part(NamedTuple):
    play: Play
    seconds: float
    options: Options
    load: Load = Load()


def _with_aftermath(draw: Draw, seconds: float, options: Options, load: Load) -> Part:
    return Part(partial(_recovering, draw, load), seconds, options, load)


def _mixed_faults(plan: Plan, seed: int, seconds: float) -> list[Fault]:
    return schedule.draw(plan, seed, round(seconds / 5), seconds)


# Traffic analysis is not judged here, so a small sample of visits will do. With three relays, each
# fault of one strikes many of the users.
_LAB = Options(taps=4, relays=3, routes="mixed", visits=crowd.VISITS)
# Each user but the narrow ones reaches every decoy, so a refusal is never the routes' doing.
_GATED = replace(_LAB, routes="split", relays=2)
_DIRECT_FLAGS = tuple(word for rule in (DOMESTIC_NAME, *Plan(_LAB).censor.addresses)
                      for word in ("--direct", rule))
_EVERYTHING = Load(TUNNELLED, calls=True)
# The other parts have a smaller table at each tap, and the persona whose visitors cost least.
_AS_SHIPPED = replace(_GATED, persona="chromium", tap_flows=1_250_000)
_ROUTED = replace(_LAB, taps=3, routes="symmetric", routed=True)
OVERLAPPING, ROUTED = "overlapping", "routed"
PARTS = {
    OVERLAPPING: Part(_overlapping, 360, replace(_LAB, relays=8)),
    "crashes": Part(_scheduled(schedule.lone_crashes), 260, _LAB),
    "absences": Part(_scheduled(schedule.absences), 220, _LAB),
    "stalls": Part(_scheduled(schedule.stalls), 180, _LAB),
    "taps": Part(_scheduled(schedule.lone_tap_faults), 260, _LAB),
    "one-tap": Part(_scheduled(schedule.paused_clients), 60,
                    replace(_LAB, taps=1, routes="symmetric")),
    "links": Part(_scheduled(schedule.lone_link_faults), 100, _LAB),
    "pairs": Part(_scheduled(schedule.lone_partings), 100, _LAB),
    "changes": Part(_scheduled(schedule.lone_changes), 100, _LAB),
    "loss-1": Part(partial(_lossy, 0.01), 150, _LAB),
    "loss-2": Part(partial(_lossy, 0.02), 150, _LAB),
    "busy-profiles": Part(partial(_lossy, 0), 180, replace(_LAB, busy_profiles=True)),
    "dip": Part(_dip, 60, replace(_LAB, relays=2)),
    "ends": Part(_scheduled(schedule.crashes_at_both_ends, varied=True), 150, _LAB),
    "skew": Part(_overlapping, 100, replace(_LAB, relays=4, skewed=True)),
    "systems": Part(_overlapping, 100, replace(_LAB, relays=4, systems=tuple(SYSTEMS))),
    "defaults": _with_aftermath(_mixed_faults, 100, _AS_SHIPPED, _EVERYTHING),
    "http": _with_aftermath(schedule.crashes_ending_with_relays, 100, _GATED,
                            Load((Via.HTTP_CONNECT, Via.HTTP_PLAIN))),
    "direct": _with_aftermath(schedule.crashes_ending_with_relays, 100,
                              replace(_GATED, client_flags=_DIRECT_FLAGS),
                              Load((Via.SOCKS_NAME, Via.SOCKS_ADDRESS, *DIRECT))),
    "udp": _with_aftermath(schedule.lone_tap_faults, 100, _GATED, Load(calls=True)),
    "outages": _with_aftermath(schedule.outages, 270, replace(_GATED, taps=1, routes="symmetric"),
                               _EVERYTHING),
    # The destination's own TCP outlasts a dead uplink, so every stream must.
    "egress": _with_aftermath(schedule.dead_ends, 230, _GATED, replace(_EVERYTHING, give_up=150)),
    "crowd": _with_aftermath(lambda *_: [], 100,
                             replace(_GATED, relays=1, relay_settings=("max_flows = 30",)),
                             _EVERYTHING),
    "overload": _with_aftermath(schedule.overloads, 80, replace(_GATED, relays=1), _EVERYTHING),
    "queues": Part(_overlapping, 100, replace(_LAB, relays=4, queue_ms=10)),
    "bundles": Part(_overlapping, 100, replace(_LAB, relays=4, bundle=4, untapped=1)),
    ROUTED: Part(_routed, 240, replace(_ROUTED, warden="drains")),
    # Only the readers' site has brief visits, so long connections meet every crash.
    "lasting": Part(_lasting, 100, Options(
        taps=4, relays=3, routes="split", lasting=True,
        decoys=("desktop", "chat", "dashboard", "radio", "drop", "postgres"))),
    "untidy": Part(_routed, 160, replace(_ROUTED, warden="drains", untidy=True)),
    "cells": Part(_stalling, 100, replace(_LAB, backplane_ms=8)),
}
_SAMPLED = ("errors_after_power_loss", "errors_after_restart", "errors_after_kill",
            "stalls", "pages_before_dip", "pages_after_dip",
            "failures_after_dip")


def _lateness(lab: Lab) -> dict[str, list[float]]:
    """A link simulator that stalls cuts nodes off, which no schedule had asked for."""
    fabrics = INTERNET, BACKPLANE
    return {
        "lateness_p99": [links.counters(lab, each)["late_us_p99"] / 1e6 for each in fabrics],
        "lateness_max": [2**bucket / 1e6 for each in fabrics for bucket, frames
                         in enumerate(links.ask(lab, each)["lateness"]) if frames],
    }


def run(name: str, seed: int, narrow: int, clients: int, seconds: float | None) -> Run:
    """The `narrow` users come on top of the `clients`. `routed` runs again with no warden."""
    part = PARTS[name]
    narrow *= not part.options.routed
    options = replace(part.options, seed=seed, clients=clients + narrow, narrow=narrow)
    with session.running(f"{name}{seed}", options) as lab:
        verdict = part.play(lab, seconds or part.seconds)
        lateness = _lateness(lab)
    if name == ROUTED:
        with session.running(f"{name}{seed}-without", replace(options, warden="")) as lab:
            without = part.play(lab, seconds or part.seconds).counts
        verdict.counts.update({f"without_{what}": count for what, count in without.items()})
    samples = {what: verdict.cases[what] for what in _SAMPLED}
    return Run(name, seed, verdict.counts, {**samples, **lateness,
                                            "recoveries": verdict.recovery_seconds})
