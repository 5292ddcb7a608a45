"""A third of the relays lose their power at the same time, and get it back."""

import time
from threading import Event

from bench.spread import clocks
from bench.spread.load import Load
from bench.spread.tables import Tables
from lab import faults, station
from lab.plan import Host, Plan
from lab.runtime import Lab

# In a machine's record, with lines as in the judge's file of faults.
FAULTS = "faults"


def victims(plan: Plan) -> list[Host]:
    """Relays are dealt to the route groups in turn, and each group loses its share."""
    groups = plan.options.groups
    return [relay for index, relay in enumerate(plan.relays)
            if sum(divmod(index, groups)) % 3 == 0]


def play(lab: Lab, tables: Tables, load: Load, stop: Event) -> None:
    """This machine's part. No FIN, RST or ICMP error of a victim's kernel gets out."""
    here = [relay for relay in victims(lab.plan) if relay.name in lab.plan.hosts]
    begins, ends = (load.start + seconds for seconds in load.crash)
    if not here or stop.wait(begins - time.time()):
        return
    began = clocks.steady_ns() / 1e9
    tables.load(lab, unplugged=[relay.name for relay in here])
    for relay in here:
        faults.kill(lab, relay)
    stop.wait(ends - time.time())
    tables.load(lab, unplugged=[])
    for relay in here:
        station.launch(lab, relay)
    try:
        for relay in here:
            station.wait_ready(lab, relay)
    finally:
        (lab.dir / "log" / FAULTS).write_text("".join(
            f"wipe {relay.name} {began} {clocks.steady_ns() / 1e9}\n" for relay in here))
