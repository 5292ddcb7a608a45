"""Judges whether the decoy could have sent all that a client was sent, and when it was."""

from lab.promises.history import SECOND, History, first
from lab.promises.record import Row
from lab.promises.verdict import Verdict

# A relay estimates the path's round trip, and plays its jitter either way.
_TOLERANCE = SECOND // 1000
_EVENTS = {
    "bare_resets": ("unprompted_rst",),
    "odd_resets": ("odd_rst",),
    "spoke_after_reset": ("spoke_after_reset",),
    "header_break": ("header_break", "ack_of_unsent"),
}


def tells(flow: Row, history: History) -> dict[str, int]:
    """Each kind of packet that no Linux server at the decoy's place sends, with its time."""
    found = {what: first(flow, *events) for what, events in _EVENTS.items()
             if flow["events"].keys() & events}
    quickest = min(flow["quickest_ack_ns"], flow["quickest_reset_ns"])
    if quickest < history.least_round_trip(flow) - _TOLERANCE:
        found["too_soon"] = flow["end_ns"]
    return found


def count_marks_of_loss(kind: str, flow: Row, verdict: Verdict) -> None:
    """A real server's flows have these too, so only their rates can give a relay away."""
    mark = "flow_label_change" if ":" in flow["client_ip"] else "ip_id_skip"
    verdict.counts[f"{kind}_open_to_{mark}"] += 1
    verdict.counts[f"{kind}_with_{mark}"] += mark in flow["events"]
