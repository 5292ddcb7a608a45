"""A long run with users who come and go, to see that the daemons give back what they take."""

import os
import random
import time
from collections import Counter

from bench.fleet_runs import crowd
from bench.report import Figure
from lab import faults, session, station, traffic
from lab.plan import Options
from lab.promises.streams import DESERTION_SECONDS
from lab.runtime import Lab, in_parallel

READING = (5, 30)
WARM_UP_SECONDS = 180
_TABLES = {"tap": ("flows", "lingering_flows"), "relay": ("entries", "tunnels", "streams")}


def _churn(lab: Lab, dice: random.Random, seconds: float) -> None:
    """A user's machine goes dark and comes back every few seconds. No daemon is restarted."""
    plan, end = lab.plan, time.monotonic() + seconds
    traffic.start_ordinary(lab, 2, dice.getrandbits(31))
    while time.monotonic() < end:
        client, node = dice.choice(plan.clients), dice.choice(plan.nodes)
        lab.stop(client, crowd.JOB)
        faults.inject(lab, "wipe", client.name)
        crowd.browse(lab, client, dice.getrandbits(20), end - time.monotonic() + 60, READING)
        if (chance := dice.random()) < 0.1:
            faults.reroute(lab)
        elif chance < 0.3:
            harm, cure = dice.choice((("pause", "resume"), ("cut", "heal")))
            faults.inject(lab, harm, node.name)
            time.sleep(dice.uniform(0.05, 1))
            faults.inject(lab, cure, node.name)
        time.sleep(dice.uniform(1, 4))
    traffic.stop_ordinary(lab)


def _entries(lab: Lab) -> float:
    names = {f"refract_{kind}_{table}" for kind, tables in _TABLES.items() for table in tables}
    return sum(value for node in lab.plan.nodes
               for name, value in station.metrics(lab, node).items() if name in names)


def _at_rest(lab: Lab) -> Counter[str]:
    """With every user gone, once the tables have had time to expire."""
    for client in lab.plan.clients:
        lab.stop(client, crowd.JOB)
    in_parallel(lambda client: faults.kill(lab, client), lab.plan.clients)
    deadline = time.monotonic() + DESERTION_SECONDS + 400
    while _entries(lab) and time.monotonic() < deadline:
        time.sleep(1)
    held = Counter({"entries": int(_entries(lab))})
    for node in lab.plan.nodes:
        lab.check_running(node, station.JOB)
        held["descriptors"] += len(os.listdir(f"/proc/{lab.pid(node, station.JOB)}/fd"))
        held["taps" if node in lab.plan.taps else "relays"] += round(
            1000 * crowd.resident_megabytes(lab, node))
    return held


def run(seed: int, minutes: float) -> list[Figure]:
    # With a higher limit a relay reserves memory at its start, in which a leak could hide.
    options = Options(taps=4, relays=4, clients=16, routes="mixed", seed=seed, visits=crowd.VISITS,
                      relay_settings=("max_megabytes = 255",))
    dice = random.Random(seed)
    with session.running("soak", options) as lab:
        _churn(lab, dice, WARM_UP_SECONDS)
        before = _at_rest(lab)
        _churn(lab, dice, 60 * minutes)
        after = _at_rest(lab)
        handoffs = crowd.total(lab, lab.plan.relays, 'refract_relay_handoffs_total{outcome="won"')
    return [
        Figure("soak: length", minutes, "min", at_least=30),
        Figure("soak: handoffs", handoffs, at_least=1),
        Figure("soak: table entries left", after["entries"], "", before["entries"], at_most=0),
        Figure("soak: descriptors", after["descriptors"], "", before["descriptors"],
               ratio_at_most=1),
        *(Figure(f"soak: memory of the {kind}", after[kind] / 1000, "MB", before[kind] / 1000,
                 ratio_at_most=1.1) for kind in ("taps", "relays")),
    ]
