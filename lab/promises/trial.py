"""One run of a loaded lab under faults, from the first stream to the verdict."""

import json
import time
from contextlib import nullcontext
from pathlib import Path

from lab import links, station, traffic
from lab.network import BLOCKED_NAME
from lab.promises import record, schedule, trace
from lab.promises.history import SECOND
from lab.promises.judge_flows import HUNG, judge_flows
from lab.promises.judge_streams import LATEST_RESET_SECONDS, judge_streams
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
    for routes, seconds in (("untapped", 0.5), ("", 2)):
        with links.changing(lab) as conditions:
            conditions.routes = routes
        time.sleep(seconds)


def _judge_logs(lab: Lab, verdict: Verdict) -> None:
    plan = lab.plan
    private = [BLOCKED_NAME, *(a for host in (plan.origin, *plan.clients) for a in host.addresses)]
    for host in station.daemon_hosts(lab):
        said = lab.log(host, station.JOB).read_text()
        said += str(station.metrics(lab, host)) if host.backplane else ""
        if found := [word for word in private if word in said]:
            verdict.note("logged", {host.name: found})


def run(lab: Lab, faults: list[Fault], *, streams: int = 4, seconds: float = 0,
        bypass: bool = False, settle: float = _SETTLE_SECONDS, traced: bool = False,
        varied: bool = False) -> Verdict:
    """Keeps `streams` going through each proxy, during the faults and for `seconds` after."""
    if faults and settle < _SETTLE_SECONDS:
        raise ValueError(f"faults need at least {_SETTLE_SECONDS:g} s to settle")
    seed = lab.plan.seed
    kills_a_proxy = any(fault.crashes and fault.host.startswith("client") for fault in faults)
    with record.watching(lab), trace.recording(lab) if traced else nullcontext():
        traffic.start_ordinary(lab, len(lab.plan.clients) / 2, seed)
        with record.streaming(lab, seed, streams, LATEST_RESET_SECONDS * kills_a_proxy, varied):
            time.sleep(_WARM_UP_SECONDS)
            schedule.play(lab, faults)
            time.sleep(seconds)
            if bypass:
                _leave_the_taps(lab)
            traffic.stop_ordinary(lab)
        time.sleep(settle)
    return judge(lab, faults)


def judge(lab: Lab, faults: list[Fault]) -> Verdict:
    """Once the record has been closed."""
    recorded, verdict = record.collect(lab, faults), Verdict()
    verdict.counts["wire_bytes"] = recorded.totals["bytes"]
    judge_flows(recorded, verdict)
    judge_streams(recorded, verdict)
    _judge_logs(lab, verdict)
    record.keep(lab, recorded, evidence(lab))
    for what, cases in verdict.cases.items():
        (evidence(lab) / f"{what}.jsonl").write_text("".join(json.dumps(c) + "\n" for c in cases))
    trace.write(recorded, evidence(lab), {what: verdict.cases[what] for what in _TRACED})
    return verdict
