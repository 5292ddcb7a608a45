"""Tells which broken fallbacks are those of two open bugs, in a run with a cut and then a reroute.

In both, the way back moves onto a tap that holds the flow's watch and cannot learn how that ended.
No judge uses this: to them these flows are violations like any other.
"""

from pathlib import Path
from typing import ContextManager

from lab import backplane, labels
from lab.backplane import Kind, Step
from lab.promises.history import NEVER, SECOND, History, first, key_of
from lab.promises.record import Record, Row
from lab.runtime import Lab

MISSED_RELEASE, OPEN_CLAIM = 407, 14
# For each node, the first message of each kind about a flow that crossed its own port.
Seen = dict[str, dict[Kind, Step]]

# A packet that left this long before a fault may still meet it.
_IN_FLIGHT = SECOND // 10
# Once the cut has ended, the tap has asked how the watch did by then.
_INQUIRY = 2 * SECOND


def recording(lab: Lab, folder: Path) -> ContextManager[None]:
    kinds = Kind.WATCH, Kind.CLAIM, Kind.OWN, Kind.RELEASE
    return backplane.recording(lab, folder, kinds, snaplen=160, timing=True)


def seen_of(flow: Row, record: Record, folder: Path) -> Seen:
    seen: Seen = {node.name: {} for node in record.plan.nodes}
    for name, steps in seen.items():
        for each in backplane.read_files(record.plan, [folder / f"{name}.backplane.pcap"]):
            if (each.flow, each.client_isn) == (key_of(flow), flow["client_isn"]):
                steps.update(each.steps)
    return seen


def bug_of(flow: Row, record: Record, seen: Seen) -> int | None:
    """None unless the flow shows all the evidence of one, and no other harm."""
    cut, reroute = record.faults
    moved, healed = reroute.start_ns - _IN_FLIGHT, cut.start_ns + int(cut.seconds * SECOND)
    lost = flow["events"].get("missing_down", [])
    logged = labels.find(record.proxy_flows, key_of(flow), flow["start_ns"])
    if (not lost or min(lost) < moved or max(lost) > cut.end_ns + _INQUIRY
            or first(flow, "stalled") < cut.start_ns or (logged and not logged.answered)
            or first(flow, "missing_up", "forged_to_decoy", "decoy_reset", "taken_over") != NEVER
            or first(flow, "server_fin", "server_rst") < healed):
        return None

    def way_back(time_ns: int) -> str:
        route, = History(record).routes(flow, time_ns, time_ns)
        return route.down[0]

    def heard(node: str, *kinds: Kind) -> int:
        return min((seen[node][kind].time_ns for kind in kinds if kind in seen[node]),
                   default=NEVER)

    gate, holder = way_back(cut.start_ns), way_back(healed)
    if (gate == holder or max(heard(gate, Kind.WATCH), heard(holder, Kind.WATCH)) > moved
            or heard(holder, Kind.RELEASE, Kind.OWN) < healed):
        return None
    # A message that was sent before this was not lost to the cut.
    severed = cut.start_ns - _IN_FLIGHT
    if holder == cut.host:
        return MISSED_RELEASE if severed < heard(gate, Kind.RELEASE) < healed else None
    relay = seen[gate][Kind.WATCH].sender
    is_open = (severed < heard(relay, Kind.CLAIM) < moved
               and heard(relay, Kind.RELEASE, Kind.OWN) > healed)
    return OPEN_CLAIM if gate == cut.host and is_open else None
