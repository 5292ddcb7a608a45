"""Judges a spread run from the folders that its machines wrote."""

import json
import re
from dataclasses import replace
from pathlib import Path

from lab import labels, links, station
from lab.errors import LabError
from lab.network import BLOCKED_NAME
from lab.plan import Plan
from lab.promises.history import History
from lab.promises.judge_flows import TAMPERING, judge_flows
from lab.promises.judge_streams import judge_streams
from lab.promises.record import Record, Row, rows
from lab.promises.schedule import Fault
from lab.promises.verdict import Verdict
from lab.routes import Conditions, route
from bench.spread import clocks, routing
from bench.spread.inventory import Inventory
from bench.spread.losses import Losses

Changes = list[tuple[int, Conditions]]
_SECOND = 10**9
# The blocked site, and the addresses of users and of the origin.
_PRIVATE = "|".join(map(re.escape, (BLOCKED_NAME, "198.18.", "2001:db8:1:", "198.19.5.10",
                                    "2001:db8:2:5::10")))
# Of the measured offsets between clocks. A decoy's bare acknowledgement that leaked sooner after a
# claim would go unseen; leaked bytes are judged by sequence number, with no clock.
_CLOCK_ERROR_NS = 10 * 10**6


def read_faults(path: Path) -> list[Fault]:
    """Each line has a kind, a host, and the calendar times between which the fault held."""
    faults = []
    for line in path.read_text("utf-8-sig").lower().splitlines():
        if words := line.partition("#")[0].split():
            kind, host, start, end = words
            faults.append(Fault(0, kind, host, start_ns=int(float(start) * _SECOND),
                                end_ns=int(float(end) * _SECOND)))
    return faults


def _with_cuts(history: Changes, faults: list[Fault]) -> Changes:
    """An edge sees its routes change, but not the backplane's partitions."""
    cuts = [fault for fault in faults if fault.kind == "cut"]
    times = {time for time, _ in history} | {t for cut in cuts for t in (cut.start_ns, cut.end_ns)}
    return [
        (time, replace([each for since, each in history if since <= time][-1],
                       cut=[cut.host for cut in cuts if cut.start_ns <= time < cut.end_ns]))
        for time in sorted(times) if time >= history[0][0]
    ]


def met_a_dark_link(plan: Plan, flow: Row, faults: list[Fault]) -> bool:
    """A tap without power takes its link down until the routes avoid it. It only loses packets."""
    harms = TAMPERING & flow["events"].keys()
    if not harms or not all(harm.startswith("missing_") for harm in harms):
        return False
    hosts = plan.by_address
    taps = route(plan, Conditions(), hosts[flow["client_ip"]], hosts[flow["decoy_ip"]])
    return any(fault.kind == "wipe" and fault.host in (*taps.up, *taps.down)
               and flow["start_ns"] - 3 * _SECOND < fault.start_ns < flow["end_ns"]
               for fault in faults)


def edge_folder(inventory: Inventory, results: Path, edge: str) -> Path:
    found = list(results.rglob(f"{inventory.addresses[edge]}-*"))
    if len(found) != 1:
        raise LabError(f"{results} has {len(found)} records of {edge}, not one")
    return found[0]


def judge(inventory: Inventory, results: Path, faults: list[Fault]) -> Verdict:
    for part, address in inventory.addresses.items():
        if not any(results.rglob(f"{address}-*")):
            raise LabError(f"{results} has no record of {part}")
    handoffs = clocks.won_claims(Plan(inventory.each_edge), results)
    verdict, losses = Verdict(), Losses(inventory.addresses, results)
    verdict.counts["datagrams_lost"] = losses.datagrams
    apps: dict[str, list[Row]] = {}
    all_flows: list[Row] = []
    for edge in inventory.edges:
        plan, folder = inventory.edge_plan(edge), edge_folder(inventory, results, edge)
        *flows, totals = rows(folder / "flows.jsonl")
        if totals.get("missed", 1):
            raise LabError(f"{edge}'s checker could not keep up, so it cannot judge: {totals}")
        history = _with_cuts(links.read_history(folder / "conditions.jsonl"), faults)
        behind = json.loads((folder / routing.TAPS_BEHIND).read_text())
        record = Record(plan, flows, totals, clocks.on_edges_clock(handoffs, behind),
                        labels.logged_flows(folder), {}, [], faults, history, _CLOCK_ERROR_NS)
        harmed_before, gaps_before = verdict.counts["harmed"], verdict.counts["gap"]
        judge_flows(record, verdict)
        routes = History(record)
        for flow in verdict.cases["harmed"][harmed_before:]:
            if met_a_dark_link(plan, flow, faults):
                verdict.move(flow, "harmed", "not_hidden_harmed")
            elif losses.explain_harm(edge, flow, routes):
                verdict.move(flow, "harmed", "lost_between_machines")
        for flow in verdict.cases["gap"][gaps_before:]:
            if losses.explain_gap(edge, flow):
                verdict.move(flow, "gap", "lost_between_machines")
        verdict.counts["wire_bytes"] += totals["bytes"]
        all_flows += flows
        apps |= {host.name: rows(folder / f"{host.name}.streams.log") for host in plan.clients}
    origin = [row for path in results.rglob("origin.streams.log") for row in rows(path)]
    judge_streams(replace(record, flows=all_flows, apps=apps, origin=origin), verdict)
    for log in results.rglob(f"*.{station.JOB}.log"):
        if found := re.findall(_PRIVATE, log.read_text()):
            verdict.note("logged", {log.name: found})
    for what, cases in verdict.cases.items():
        (results / f"{what}.jsonl").write_text("".join(json.dumps(case) + "\n" for case in cases))
    return verdict
