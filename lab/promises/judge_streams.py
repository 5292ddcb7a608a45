"""Judges P2 from what the two ends of each stream saw."""

import math
from collections import defaultdict
from itertools import pairwise
from operator import itemgetter
from typing import NamedTuple

from lab.plan import client_host
from lab.promises.history import SECOND, key_of
from lab.promises.proxy import DIRECT, PLAIN, Via
from lab.promises.record import Record, Row
from lab.promises.schedule import CRASHES, POWERLESS_SECONDS, Fault
from lab.promises.streams import DESERTION_SECONDS
from lab.promises.troubles import PATIENCE, Troubles
from lab.promises.verdict import Verdict

# From a proxy's death to the reset of its destinations.
# The relay counts from the last flow that it heard, which may be 20 s before.
_EARLIEST_RESET_SECONDS, LATEST_RESET_SECONDS = DESERTION_SECONDS - 20, DESERTION_SECONDS + 2
# By then the origin's keep-alives have found that a relay is back without its sockets.
_PROBING = 5 * SECOND
# "Forbidden", "no such host" and "refused", none of which is ever true of the lab's sites.
_BLAMING_CODES = (2, 4, 5, 403)


def whole_streams(via: int) -> str:
    """The name of their count."""
    return f"whole_via_{Via(via).name.lower()}"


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


def _relays_of(ends: list[Row], flows: list[_Won], nameless: list[Row]) -> set[str]:
    """A proxy takes bytes only once a relay has connected. So if the origin never read a stream's
    name, it had a nameless connection meanwhile, from a relay that a flow could have asked."""
    start, end = ends[0]["start_ns"], _failed(ends)
    return {ends[1]["relay"]} if len(ends) > 1 else {
        call["relay"] for call in nameless
        if start < call["start_ns"] < end + SECOND and ends[0]["via"] not in DIRECT
        for flow in flows
        if flow.relay == call["relay"] and flow.start_ns < call["start_ns"] and start < flow.end_ns}


def _failed(ends: list[Row]) -> int:
    return int(min(each["end_ns"] for each in ends if not _whole(each)))


def _lost_its_proxy(ends: list[Row], kills: list[Fault]) -> bool:
    end = _failed(ends)
    return any(ends[0]["start_ns"] < kill.end_ns and kill.start_ns < end for kill in kills)


def _without_desertion(app: Row, origin: Row, kills: list[Fault], crashes: list[Fault]) -> Row:
    """A relay cannot tell a killed proxy from one that is cut off. So the origin's wait after a
    kill does not count, provided that a reset ended it at the horizon, or at its relay's crash."""
    reset = {"error": origin["end_ns"], "timeout": origin.get("late_reset_ns")}.get(origin["end"])
    # A stream that had failed before was not deserted.
    until = min(origin["end_ns"], app["end_ns"]) if app["end"] == "error" else origin["end_ns"]
    killed = min((kill.start_ns for kill in kills
                  if app["start_ns"] < kill.end_ns and kill.start_ns < until), default=0)
    since = max(killed, origin["last_byte_ns"], origin["start_ns"])
    if not killed or not reset or reset >= since + LATEST_RESET_SECONDS * SECOND:
        return origin
    if reset > killed + _EARLIEST_RESET_SECONDS * SECOND or reset < since + PATIENCE or any(
            crash.host == origin["relay"] and crash.start_ns < reset < crash.end_ns + _PROBING
            for crash in crashes):
        waits = [(start, min(end, since), limit) for start, end, limit in origin["long_waits"]]
        return {**origin, "end": "error", "end_ns": since + 1, "long_waits": waits}
    return origin


def _confirmed(ends: list[Row]) -> int:
    """An `http://` request is told of no success, so its connection at the origin stands for it."""
    app, *arrivals = ends
    return int(arrivals[0]["start_ns"] if app["via"] in PLAIN and arrivals else app["confirmed_ns"])


def _overdue(ends: list[Row], troubles: Troubles) -> bool:
    """An end to which something was due has waited beyond its patience."""
    confirmed = [_confirmed(ends), *(end["start_ns"] for end in ends[1:])]
    return any(limit and troubles.waited(start, stop, since) >= limit * SECOND
               for end, since in zip(ends, confirmed) for start, stop, limit in end["long_waits"])


def _stood_still(ends: list[Row], kills: list[Fault], troubles: Troubles) -> bool:
    """An end waited for a minute in which neither end got a byte, nor was the proxy killed."""
    app = ends[0]
    times = [kill.start_ns for kill in kills
             if app["start_ns"] < kill.end_ns and kill.start_ns < app["end_ns"]]
    for end in ends:
        times += [end["start_ns"], *end["bytes_ns"], end["last_byte_ns"] or end["start_ns"]]
    times.append(max(end["end_ns"] for end in ends))
    return any(troubles.waited(earlier, later, _confirmed(ends)) >= PATIENCE
               for earlier, later in pairwise(sorted(times)) if later - earlier >= PATIENCE)


def _kind(ends: list[Row], crashes: list[Fault], kills: list[Fault], flows: list[_Won],
          nameless: list[Row], troubles: Troubles) -> str | None:
    app, *arrivals = ends
    if len(arrivals) > 1 or any(not e["intact"] or e["received"] > e["expected"] for e in ends):
        return "corrupt"
    if arrivals and bool(arrivals[0]["relay"]) == (app["via"] in DIRECT):
        return "misrouted"
    if any(end["end"] == "eof" and not _whole(end) for end in ends):
        return "clean_cut"
    ends = [app, *(_without_desertion(app, origin, kills, crashes) for origin in arrivals)]
    if _stood_still(ends, kills, troubles) or _overdue(ends, troubles):
        return "silent_cut"
    if all(map(_whole, ends)):
        return None
    if _was_moving(ends):
        return "streams_unfinished"
    if any(end["end"] in ("timeout", "stopped") for end in ends):
        return "silent_cut"
    relays = _relays_of(ends, flows, nameless)
    if any(troubles.met(CRASHES, relay, app["start_ns"], _failed(ends)) for relay in relays):
        return "streams_cut_by_crash"
    is_refusal = app["end"] == "refused" and not arrivals
    if _lost_its_proxy(ends, kills):
        return "streams_cut_with_proxy"
    return "streams_refused" if is_refusal else "lost"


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
    """How long the application took to hear of its relay's crash, from when that could be known.

    A killed relay's kernel says so at once. One with no power looks cut off until it restarts.
    """
    app, origin = ends
    for crash in crashes:
        if crash.host == origin["relay"] and origin["start_ns"] < crash.start_ns < app["end_ns"]:
            wait = (app["end_ns"] - crash.start_ns) / 1e9
            if crash.kind == "wipe":
                verdict.note("errors_after_power_loss", wait)
                # From when the schedule gives the power back, however long it then takes to serve.
                verdict.note("errors_after_restart", wait - crash.seconds)
            else:
                verdict.note("errors_after_kill", wait)
            return


def _outlived_a_cut(ends: list[Row], faults: list[Fault]) -> bool:
    """It was open all through a cut of its relay that was as long as a loss of power."""
    app, origin = ends
    return any((each.kind, each.host) == ("cut", origin["relay"])
               and each.seconds >= POWERLESS_SECONDS and origin["start_ns"] < each.start_ns
               and each.end_ns < app["end_ns"] for each in faults)


def _judge_refusal(app: Row, troubles: Troubles, is_due: bool, verdict: Verdict) -> None:
    if app["code"] in _BLAMING_CODES:
        verdict.note("false_code", [app])
    elif is_due and not troubles.explain_refusal(app["via"], app["start_ns"], app["end_ns"]):
        verdict.note("unserved", [app])


def _judge_client(client: str, streams: list[list[Row]], record: Record, flows: list[_Won],
                  nameless: list[Row], verdict: Verdict) -> None:
    crashes = [each for each in record.faults if each.crashes and each.host.startswith("relay")]
    kills = [each for each in record.faults if each.crashes and each.host == client]
    for ends in streams:
        app: Row = {**ends[0], "client": client}
        troubles = Troubles(record.plan, record.faults, client, ends[-1].get("relay", ""))
        verdict.counts["streams"] += 1
        verdict.counts["stream_bytes"] += sum(end["received"] for end in ends)
        if kind := _kind(ends, crashes, kills, flows, nameless, troubles):
            verdict.note(kind, [app, *ends[1:]])
        else:
            verdict.counts[whole_streams(app["via"])] += 1
            verdict.counts["streams_outlived"] += bool(app["long_waits"])
            verdict.counts["streams_outlived_a_cut"] += (
                len(ends) > 1 and _outlived_a_cut(ends, record.faults))
        if kind != "silent_cut" and any(
                not limit and troubles.waited(start, end, _confirmed(ends)) >= PATIENCE
                for start, end, limit in app["long_waits"]):
            verdict.note("long_wait", [app, *ends[1:]])
        if app["end"] == "refused":
            _judge_refusal(app, troubles, client in record.due_service, verdict)
        if kind == "streams_cut_by_crash" and len(ends) > 1 and not _whole(ends[0]):
            _time_error(ends, crashes, verdict)
    answered = [(app, arrivals[0]["relay"]) for app, *arrivals in streams
                if app["first_byte_ns"] and arrivals and arrivals[0]["relay"]]
    for crash in crashes:
        if (wait := _recovery(answered, crash)) is not None:
            verdict.note("recoveries", {"seconds": wait, "client": client,
                                        "crash": (crash.kind, crash.host, crash.start_ns)})


def _waited_for_nobody(end: Row, record: Record) -> bool:
    """A connection brought no byte and no error for a minute, whichever user it was made for."""
    users = [Troubles(record.plan, record.faults, client, end["relay"]) for client in record.apps]
    return any(all(user.waited(start, stop, start) >= PATIENCE
                   and not user.met(CRASHES, user.client, start - SECOND, stop) for user in users)
               for start, stop, _ in end["long_waits"])


def judge_streams(record: Record, verdict: Verdict) -> None:
    relays = {address: host.name for host in record.plan.relays for address in host.addresses}
    arrivals, won = defaultdict(list), defaultdict(list)
    for end in (*record.origin, *record.domestic):
        arrivals[end["id"]].append({**end, "relay": relays.get(end["peer"], "")})
    for flow in record.flows:
        handoff = record.handoffs.get((key_of(flow), flow["client_isn"]))
        if handoff and 1 in handoff.owners:
            won[flow["client_ip"]].append(_Won(handoff.owners[1].receiver, flow["start_ns"],
                                               flow["end_ns"]))
    nameless = arrivals.pop(-1, [])  # cut before they could say which stream they were
    for end in nameless:
        if end["end"] == "eof":
            verdict.note("clean_cut", [end])
        elif _waited_for_nobody(end, record):
            verdict.note("silent_cut", [end])
    for client, apps in record.apps.items():
        address = client_host(int(client.removeprefix("client"))).addresses[0]
        streams = [[app, *arrivals.pop(app["id"], [])] for app in apps]
        _judge_client(client, streams, record, won[address], nameless, verdict)
    for unsent in arrivals.values():
        verdict.note("corrupt", unsent)
