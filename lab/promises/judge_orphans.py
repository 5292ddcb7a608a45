"""Judges how the flows of a crashed or paused relay went on."""

from lab.backplane import Handoff, Step
from lab.promises.history import NEVER, SECOND, History, closed, first
from lab.promises.record import Row
from lab.promises.schedule import Fault
from lab.promises.verdict import Verdict


def _flaws(flow: Row, crash: int, succeeded: int, until: int) -> list[str]:
    """`until` is when the successor crashed in its turn."""
    events, soon, flaws = flow["events"], range(crash, crash + SECOND), []
    timeouts = zip(events.get("client_timeout", []), events.get("heard_before_timeout", []))
    if heard := [heard for time_ns, heard in timeouts if time_ns in soon]:
        flaws.append("late" if heard[0] < succeeded else "resent")
    if first(flow, "server_rst") < min(first(flow, "server_fin", "client_fin", "bare_rst"), until):
        flaws.append("aborted")
    elif succeeded == NEVER and closed(flow) not in soon:
        flaws.append("abandoned")
    return flaws


def _reigns(handoff: Handoff) -> list[tuple[Step, int]]:
    """Each owner's claim, with the time of the next one."""
    owners = [step for _, step in sorted(handoff.owners.items())]
    return list(zip(owners, [*(step.time_ns for step in owners[1:]), NEVER]))


def _crashes(flow: Row, handoff: Handoff, faults: list[Fault]) -> list[tuple[Fault, int]]:
    """Each crash of a relay that had the flow, with the time of the next owner's claim."""
    # A flow that the client has left may never be closed where the censor can see it.
    over, found = min(closed(flow), first(flow, "rst_left_client")), []
    for won, succeeded in _reigns(handoff):
        found += [(fault, succeeded) for fault in faults
                  if fault.host == won.receiver and fault.crashes
                  and won.time_ns < fault.start_ns < min(over, succeeded)][:1]
    return found


def _breaks(flow: Row, handoff: Handoff, history: History, start: int, end: int) -> list[int]:
    """A cut loses packets, so it explains IP IDs that are skipped, and nothing else."""
    events = flow["events"]
    skips = [each for each in events.get("ip_id_skip", [])
             if not history.was_cut_off(handoff, start, each)]
    return sorted(each for each in (*events.get("header_break", []), *skips)
                  if start < each < end and not history.is_not_hidden(flow, each))


def judge_deposed(flow: Row, handoff: Handoff, faults: list[Fault], history: History,
                  verdict: Verdict) -> None:
    """A woken relay's packet would not continue its successor's IP ID or acknowledgement."""
    for won, succeeded in _reigns(handoff)[:-1]:
        for pause in faults:
            if (pause.host == won.receiver and pause.kind == "pause"
                    and pause.start_ns < succeeded < pause.end_ns):
                verdict.counts["deposed"] += 1
                if breaks := _breaks(flow, handoff, history, succeeded, pause.end_ns + SECOND):
                    wiped = history.wiped_gate(handoff.owners[1], breaks[0])
                    verdict.note("orphans_with_header_break" if wiped else "old_epoch",
                                 {**flow, "owners": handoff.owners})


def judge_orphan(flow: Row, handoff: Handoff, faults: list[Fault], history: History,
                 verdict: Verdict) -> None:
    crashes = _crashes(flow, handoff, faults)
    ends = [*(fault.start_ns for fault, _ in crashes[1:]), NEVER]
    for (crash, succeeded), until in zip(crashes, ends):
        start = crash.start_ns
        if history.is_not_hidden(flow, start + SECOND):
            continue
        won = handoff.owners[1]
        if succeeded == NEVER and (history.wiped_gate(won, start + SECOND)
                                   or history.had_fatal_cut(handoff, won.time_ns, start)):
            continue
        flaws = _flaws(flow, start, succeeded, until)
        if history.is_not_hidden(flow, min(closed(flow), flow["end_ns"])):
            flaws = [flaw for flaw in flaws if flaw != "aborted"]
        if _breaks(flow, handoff, history, succeeded, until):
            flaws.append("with_header_break")
        verdict.counts["orphans"] += 1
        for flaw in flaws:
            verdict.note(f"orphans_{flaw}", {**flow, "crash": (crash.kind, crash.host, start),
                                             "owners": handoff.owners})
