"""One run of a loaded lab under faults, from the first stream to the verdict."""

import json
import time
from contextlib import nullcontext
from pathlib import Path
from typing import Sequence

from lab import censor, links, routes, station, traffic
from lab.network import BLOCKED_NAME
from lab.plan import Host
from lab.promises import aftermath, record, schedule, trace
from lab.promises.history import SECOND
from lab.promises.judge_calls import judge_calls
from lab.promises.judge_flows import HUNG, judge_flows
from lab.promises.judge_streams import LATEST_RESET_SECONDS, judge_streams
from lab.promises.record import Load
from lab.promises.schedule import Fault
from lab.promises.verdict import TELLS, VIOLATIONS, Verdict
from lab.runtime import ROOT, Lab

# A flow that a fault has silenced is convicted only if the record goes on for so long.
_SETTLE_SECONDS = HUNG / SECOND + 1
_WARM_UP_SECONDS = 4
_TRACED = (*VIOLATIONS, *TELLS, "resets_not_taken", "tells_of_real_decoys")


def evidence(lab: Lab) -> Path:
    """Where a run leaves its logs, and a file of the cases of each kind."""
    return ROOT / "build" / "promises" / lab.name


def _leave_the_taps(lab: Lab) -> None:
    """What the design does not hide. It also shows that the checker can see a real leak."""
    for kind, seconds in (("untapped", 0.5), ("", 2)):
        with links.changing(lab) as conditions:
            conditions.routes = kind
        time.sleep(seconds)


def _judge_logs(lab: Lab, verdict: Verdict) -> None:
    plan = lab.plan
    private = [BLOCKED_NAME, *(a for host in (plan.origin, *plan.clients) for a in host.addresses)]
    for host in station.daemon_hosts(lab):
        said = lab.log(host, station.JOB).read_text()
        said += str(station.metrics(lab, host)) if host.backplane else ""
        if found := [word for word in private if word in said]:
            verdict.note("logged", {host.name: found})


def judge_blocked(lab: Lab, verdict: Verdict) -> None:
    """The record of the wire begins behind the censor, and so lacks what that has stopped."""
    if packets := censor.blocked_packets(lab):
        verdict.note("direct", {"packets": packets})


def run(lab: Lab, faults: list[Fault], *, streams: int = 4, seconds: float = 0,
        bypass: bool = False, settle: float = _SETTLE_SECONDS, traced: bool = False,
        varied: bool = False, load: Load = Load(), recovers: bool = False,
        has_room: bool = False) -> Verdict:
    """Keeps `streams` going through each proxy, during the faults and for `seconds` after.

    If the station `recovers`, its aftermath is judged too. If it `has_room`, so is each refusal.
    """
    if faults and settle < _SETTLE_SECONDS:
        raise ValueError(f"faults need at least {_SETTLE_SECONDS:g} s to settle")
    seed = lab.plan.seed
    kills_a_proxy = any(fault.crashes and fault.host.startswith("client") for fault in faults)
    users = routes.with_every_gate(lab.plan)
    first = aftermath.first_state(lab) if recovers else {}
    with record.watching(lab), trace.recording(lab) if traced else nullcontext():
        traffic.start_ordinary(lab, len(lab.plan.clients) / 2, seed)
        with record.streaming(lab, seed, streams, LATEST_RESET_SECONDS * kills_a_proxy, varied,
                              load):
            time.sleep(_WARM_UP_SECONDS)
            schedule.play(lab, faults)
            time.sleep(seconds)
            if bypass:
                _leave_the_taps(lab)
            traffic.stop_ordinary(lab)
        settled = time.monotonic() + settle
        seen = aftermath.observe(lab, first, users) if recovers else None
        time.sleep(max(0, settled - time.monotonic()))
    return judge(lab, faults, seen, users if has_room else [])


def judge(lab: Lab, faults: list[Fault], seen: aftermath.Aftermath | None = None,
          due_service: Sequence[Host] = ()) -> Verdict:
    """Once the record has been closed."""
    recorded, verdict = record.collect(lab, faults), Verdict()
    verdict.counts["wire_bytes"] = recorded.totals["bytes"]
    recorded.due_service = [client.name for client in due_service]
    judge_flows(recorded, verdict)
    judge_streams(recorded, verdict)
    judge_calls(recorded, verdict)
    if seen:
        aftermath.judge_aftermath(seen, verdict)
    judge_blocked(lab, verdict)
    _judge_logs(lab, verdict)
    record.keep(lab, recorded, evidence(lab))
    for what, cases in verdict.cases.items():
        (evidence(lab) / f"{what}.jsonl").write_text("".join(json.dumps(c) + "\n" for c in cases))
    trace.write(recorded, evidence(lab), {what: verdict.cases[what] for what in _TRACED})
    return verdict
