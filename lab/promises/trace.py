"""Tells the story of each convicted flow, so that one run is enough to find the cause."""

import struct
from collections import defaultdict
from contextlib import contextmanager
from operator import itemgetter
from pathlib import Path
from typing import Iterator

from lab import backplane
from lab.capture import Recorder
from lab.pcap import FlowKey
from lab.promises.history import SECOND, key_of
from lab.promises.record import Record, Row
from lab.runtime import Lab, in_parallel
from lab.wiring import BACKPLANE

Entry = tuple[int, str]

_MOST_CASES = 20  # of each kind
# No entry of a tap lasts longer.
_LOOK_BACK = 300 * SECOND
_REPLY = "<BxH", "status epoch"
# For each kind of message, its name, and the layout and names of some fields behind its flow.
_MESSAGES = {
    20: ("Claim", "<4xH", "epoch"), 21: ("ClaimReply", *_REPLY),
    22: ("Own", "<2H", "epoch gate"), 23: ("OwnReply", *_REPLY),
    24: ("Release", "<HB", "epoch remains"), 25: ("ReleaseReply", *_REPLY),
    26: ("Restore", "<16xH2xHHB", "owner epoch gate closed"), 28: ("Deposed", *_REPLY),
    30: ("InquiryReply", "<6xH", "answer"), 32: ("Tagged", "", ""),
    33: ("Orphan", "<16xH2xH", "owner epoch"),
}
_CARRIED_RESET = "udp[56] >> 4 = 4 and udp[89] & 4 != 0 or (udp[56] >> 4 = 6 and udp[109] & 4 != 0)"
_SNAPLEN = 160


@contextmanager
def recording(lab: Lab) -> Iterator[None]:
    """What the judges do not need: notices, and resets for clients. It may miss some."""
    kinds = " or ".join(f"udp[9] = {kind}" for kind in _MESSAGES if kind not in backplane.JUDGED)
    only = f"{kinds} or (udp[9] = {backplane.Kind.EMIT} and ({_CARRIED_RESET}))"
    recorders = in_parallel(
        lambda tap: Recorder(lab, BACKPLANE, lab.dir / "log" / f"{tap.name}.notices.pcap", _SNAPLEN,
                             tap.name, only, gentle=True),
        lab.plan.taps,
    )
    try:
        yield
    finally:
        in_parallel(Recorder.stop, recorders)


def _describe(kind: int, body: bytes) -> tuple[FlowKey, str] | None:
    if kind == backplane.Kind.EMIT:
        reset = backplane.carried(0, body)
        return (reset.flow, f"Emit R {reset.seq}") if reset else None
    if kind not in _MESSAGES:
        return None
    flow, isn, rest = backplane.named(body)
    name, layout, fields = _MESSAGES[kind]
    values = (f"{field}={value}"
              for field, value in zip(fields.split(), struct.unpack_from(layout, rest)))
    return flow, " ".join((name, f"isn={isn}", *values))


def _messages(record: Record, folder: Path, keys: set[FlowKey]) -> dict[FlowKey, list[Entry]]:
    found = defaultdict(list)
    for step, kind, body in backplane.datagrams(record.plan, folder.glob("tap*.pcap")):
        if (message := _describe(kind, body)) and message[0] in keys:
            flow, text = message
            found[flow].append((step.time_ns, f"{step.sender} > {step.receiver} {text}"))
    return found


def _wire(flow: Row) -> Iterator[Entry]:
    for line in flow["trail"]:
        time_ns, _, packet = line.partition(" ")
        yield int(time_ns), f"wire: {packet}"
    for event, times in flow["events"].items():
        yield from ((time_ns, f"event: {event}") for time_ns in times)


def _story(record: Record, case: Row, messages: list[Entry]) -> Iterator[str]:
    """All that happened on its ports, and to the network, in seconds from its SYN."""
    on_ports = [flow for flow in record.flows if key_of(flow) == key_of(case)
                and case["start_ns"] - _LOOK_BACK < flow["start_ns"] <= case["end_ns"]]
    start = min(flow["start_ns"] for flow in on_ports)
    faults = [(time_ns, f"FAULT: {fault.kind} {fault.host} {edge}") for fault in record.faults
              for time_ns, edge in ((fault.start_ns, "begins"), (fault.end_ns, "ends"))]
    entries = [*messages, *faults, *(entry for flow in on_ports for entry in _wire(flow))]
    yield f"== {key_of(case)} isn={case['client_isn']} at {case['start_ns']}\n"
    for time_ns, text in sorted(entries, key=itemgetter(0)):
        if start - SECOND < time_ns < case["end_ns"] + 30 * SECOND:
            yield f"{(time_ns - case['start_ns']) / SECOND:11.4f} {text}\n"


def write(record: Record, folder: Path, cases: dict[str, list[Row]]) -> None:
    """A file for each kind of case that is about flows."""
    flows = {what: rows[:_MOST_CASES] for what, rows in cases.items()
             if rows and "trail" in rows[0]}
    keys = {key_of(flow) for rows in flows.values() for flow in rows}
    messages = _messages(record, folder, keys) if keys else {}
    for what, rows in flows.items():
        (folder / f"{what}.txt").write_text("".join(
            line for flow in rows for line in _story(record, flow, messages[key_of(flow)])))
