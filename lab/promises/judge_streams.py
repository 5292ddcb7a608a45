"""Judges P2 from what the two ends of each stream saw."""

import math
from collections import defaultdict
from itertools import pairwise
from operator import itemgetter
from typing import NamedTuple

from lab.plan import client_host
from lab.promises.history import SECOND, key_of
from lab.promises.record import Record, Row
from lab.promises.schedule import Fault
from lab.promises.streams import DESERTION_SECONDS, PATIENCE_SECONDS
from lab.promises.verdict import Verdict

# From a proxy's death to the reset of its destinations.
LATEST_RESET_SECONDS = DESERTION_SECONDS + 2


def _whole(end: Row) -> bool:
    return bool(end["end"] == end["due_end"] and end["received"] == end["expected"])


class _Won(NamedTuple):
    """A flow that a relay took over."""

    relay: str
    start_ns: int
    end_ns: int


def _was_moving(ends: list[Row]) -> bool:
    """The end of the run stopped it, before any error, just as more bytes came. An application that
    only waited for its upload is stopped at any time, and the origin must get more after that."""
    failed = min((end for end in ends if not _whole(end)), key=itemgetter("end_ns"))
    last_byte = max(failed["last_byte_ns"], ends[-1]["last_byte_ns"])
    return bool(failed["end"] == "stopped" and failed["end_ns"] - last_byte < SECOND)


def _crashed_under(ends: list[Row], crashes: list[Fault], flows: list[_Won],
                   nameless: list[Row]) -> bool:
    """A proxy takes bytes only once a relay has connected. So if the origin never read a stream's
    name, it had a nameless connection meanwhile, from a relay that a flow could have asked."""
    start, end = ends[0]["start_ns"], min(each["end_ns"] for each in ends if not _whole(each))
    relays = {ends[1]["relay"]} if len(ends) > 1 else {
        call["relay"] for call in nameless if start < call["start_ns"] < end + SECOND
        for flow in flows
        if flow.relay == call["relay"] and flow.start_ns < call["start_ns"] and start < flow.end_ns}
    return any(fault.host in relays and start < fault.end_ns and fault.start_ns < end
               for fault in crashes)


def _lost_its_proxy(ends: list[Row], kills: list[Fault]) -> bool:
    end = min(each["end_ns"] for each in ends if not _whole(each))
    return any(ends[0]["start_ns"] < kill.end_ns and kill.start_ns < end for kill in kills)


def _without_desertion(app: Row, origin: Row, kills: list[Fault]) -> Row:
    """A relay cannot tell a killed proxy from one that is cut off. So the origin's wait after a
    kill does not count, provided that a reset ended it in time."""
    reset = {"error": origin["end_ns"], "timeout": origin.get("late_reset_ns")}.get(origin["end"])
    # A stream that had failed before was not deserted.
    until = min(origin["end_ns"], app["end_ns"]) if app["end"] == "error" else origin["end_ns"]
    killed = min((kill.start_ns for kill in kills
                  if app["start_ns"] < kill.end_ns and kill.start_ns < until), default=0)
    since = max(killed, origin["last_byte_ns"], origin["start_ns"])
    if killed and reset and reset < since + LATEST_RESET_SECONDS * SECOND:
        return {**origin, "end": "error", "end_ns": since + 1}
    return origin


def _stood_still(ends: list[Row], kills: list[Fault]) -> bool:
    """An end waited for a minute in which neither end got a byte, nor was the proxy killed."""
    app = ends[0]
    times = [kill.start_ns for kill in kills
             if app["start_ns"] < kill.end_ns and kill.start_ns < app["end_ns"]]
    for end in ends:
        times += [end["start_ns"], *end["bytes_ns"], end["last_byte_ns"] or end["start_ns"]]
    times.append(max(end["end_ns"] for end in ends))
    return any(later - earlier >= PATIENCE_SECONDS * SECOND
               for earlier, later in pairwise(sorted(times)))


def _kind(ends: list[Row], crashes: list[Fault], kills: list[Fault], flows: list[_Won],
          nameless: list[Row]) -> str | None:
    app, *arrivals = ends
    if len(arrivals) > 1 or any(not e["intact"] or e["received"] > e["expected"] for e in ends):
        return "corrupt"
    if any(end["end"] == "eof" and not _whole(end) for end in ends):
        return "clean_cut"
    ends = [app, *(_without_desertion(app, origin, kills) for origin in arrivals)]
    if _stood_still(ends, kills):
        return "silent_cut"
    if all(map(_whole, ends)):
        return None
    if _was_moving(ends):
        return "streams_unfinished"
    if any(end["end"] in ("timeout", "stopped") for end in ends):
        return "silent_cut"
    if _crashed_under(ends, crashes, flows, nameless):
        return "streams_cut_by_crash"
    if _lost_its_proxy(ends, kills):
        return "streams_cut_with_proxy"
    return "streams_refused" if app["end"] == "refused" and not arrivals else "lost"


def _recovery(streams: list[tuple[Row, str]], crash: Fault) -> float | None:
    """From the crash of a client's relay to the first byte of a stream that began after it."""
    before = [(app["first_byte_ns"], relay) for app, relay in streams
              if app["first_byte_ns"] < crash.start_ns]
    if not before or max(before)[1] != crash.host:
        return None
    # A fault takes a moment to strike, and what the relay answered until then is no recovery.
    after = (app["first_byte_ns"] for app, relay in streams if app["start_ns"] > crash.start_ns
             and (relay != crash.host or app["first_byte_ns"] > crash.end_ns))
    return float(min(after, default=math.inf) - crash.start_ns) / 1e9


def _time_error(ends: list[Row], crashes: list[Fault], verdict: Verdict) -> None:
    """How long the application took to hear that the relay of its stream had lost power."""
    app, origin = ends
    for crash in crashes:
        if (crash.kind == "wipe" and crash.host == origin["relay"]
                and origin["start_ns"] < crash.start_ns < app["end_ns"]):
            verdict.note("errors_after_power_loss", (app["end_ns"] - crash.start_ns) / 1e9)
            return


def _judge_client(client: str, streams: list[list[Row]], faults: list[Fault], flows: list[_Won],
                  nameless: list[Row], verdict: Verdict) -> None:
    crashes = [each for each in faults if each.crashes and each.host.startswith("relay")]
    kills = [each for each in faults if each.crashes and each.host == client]
    for ends in streams:
        verdict.counts["streams"] += 1
        verdict.counts["stream_bytes"] += sum(end["received"] for end in ends)
        if kind := _kind(ends, crashes, kills, flows, nameless):
            verdict.note(kind, [{**ends[0], "client": client}, *ends[1:]])
        if kind != "silent_cut" and ends[0]["longest_wait_ns"] >= PATIENCE_SECONDS * SECOND:
            verdict.note("long_wait", [{**ends[0], "client": client}, *ends[1:]])
        if kind == "streams_cut_by_crash" and len(ends) > 1 and not _whole(ends[0]):
            _time_error(ends, crashes, verdict)
    answered = [(app, arrivals[0]["relay"]) for app, *arrivals in streams
                if app["first_byte_ns"] and arrivals]
    for crash in crashes:
        if (wait := _recovery(answered, crash)) is not None:
            verdict.note("recoveries", {"seconds": wait, "client": client,
                                        "crash": (crash.kind, crash.host, crash.start_ns)})


def judge_streams(record: Record, verdict: Verdict) -> None:
    relays = {address: host.name for host in record.plan.relays for address in host.addresses}
    arrivals, won = defaultdict(list), defaultdict(list)
    for end in record.origin:
        arrivals[end["id"]].append({**end, "relay": relays[end["peer"]]})
    for flow in record.flows:
        handoff = record.handoffs.get((key_of(flow), flow["client_isn"]))
        if handoff and 1 in handoff.owners:
            won[flow["client_ip"]].append(_Won(handoff.owners[1].receiver, flow["start_ns"],
                                               flow["end_ns"]))
    nameless = arrivals.pop(-1, [])  # cut before they could say which stream they were
    for end in nameless:
        if end["end"] == "eof":
            verdict.note("clean_cut", [end])
    for client, apps in record.apps.items():
        address = client_host(int(client.removeprefix("client"))).addresses[0]
        streams = [[app, *arrivals.pop(app["id"], [])] for app in apps]
        _judge_client(client, streams, record.faults, won[address], nameless, verdict)
    for unsent in arrivals.values():
        verdict.note("corrupt", unsent)
