"""Judges UDP from what the two ends of each association saw."""

from collections import defaultdict
from itertools import pairwise

from lab.promises.calls import PEERS
from lab.promises.proxy import Via
from lab.promises.record import Record, Row
from lab.promises.schedule import CRASHES
from lab.promises.troubles import PATIENCE, Troubles
from lab.promises.verdict import Verdict


def _is_false(call: Row, arrivals: list[Row]) -> bool:
    """A datagram came twice, was damaged or never sent, or went to or came from the wrong peer."""
    up = [(each["number"], each["port"] == PEERS[each["number"] % len(PEERS)][1])
          for each in arrivals]
    down = [(number, tuple(source) == PEERS[number % len(PEERS)])
            for number, _, source in call["echoes"]]
    return not set(down) <= set(up) or any(
        len(set(way)) < len(way) or not all(fits and 0 <= n < call["sent"] for n, fits in way)
        for way in (up, down))


def _was_swallowed(call: Row, troubles: Troubles) -> bool:
    """One of its peers was not heard for a minute, and the program got no error."""
    return any(
        troubles.waited(*gap, call["confirmed_ns"]) >= PATIENCE for peer in PEERS
        for gap in pairwise([call["start_ns"],
                             *(time for _, time, source in call["echoes"] if tuple(source) == peer),
                             call["end_ns"]]) if gap[1] - gap[0] >= PATIENCE)


def _had_to_end(call: Row, troubles: Troubles) -> bool:
    """If no datagram arrived, it may have been at any relay."""
    span = call["start_ns"], call["end_ns"]
    relays = [troubles.relay] if troubles.relay else [each.name for each in troubles.plan.relays]
    return troubles.met(CRASHES, troubles.client, *span) or any(
        troubles.met((*CRASHES, "resolver"), relay, *span) for relay in relays)


def _kind(call: Row, arrivals: list[Row], troubles: Troubles, is_due: bool) -> str | None:
    if _is_false(call, arrivals):
        return "false_datagram"
    if _was_swallowed(call, troubles):
        return "swallowed"
    if call["end"] == "ended":
        return "calls_ended_by_fault" if _had_to_end(call, troubles) else "call_lost"
    if call["end"] == "refused" and is_due and not troubles.explain_refusal(
            Via.SOCKS_ADDRESS, call["start_ns"], call["end_ns"]):
        return "unserved"
    return None


def judge_calls(record: Record, verdict: Verdict) -> None:
    arrivals = defaultdict(list)
    for datagram in record.datagrams:
        arrivals[datagram["id"]].append(datagram)
    for client, calls in record.calls.items():
        for call in calls:
            own = arrivals.pop(call["id"], [])
            relay = record.plan.by_address[own[-1]["peer"]].name if own else ""
            verdict.counts.update(calls=1, datagrams=call["sent"], echoes=len(call["echoes"]))
            troubles = Troubles(record.plan, record.faults, client, relay)
            if kind := _kind(call, own, troubles, client in record.due_service):
                verdict.note(kind, [{**call, "client": client, "relay": relay}])
    for unsent in arrivals.values():
        verdict.note("false_datagram", unsent)
