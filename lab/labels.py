"""What really happened to each flow of a capture."""

import csv
import json
import subprocess
import time
from bisect import bisect_right
from collections import defaultdict
from pathlib import Path
from typing import Iterator, NamedTuple

from lab import links
from lab.pcap import ACK, FIN, RST, SYN, FlowKey, segments
from lab.routes import route
from lab.runtime import Lab

HEADER = ("client_ip", "client_port", "decoy_ip", "decoy_port", "start_ns", "label", "route")
# tcpdump's tcp[] does not reach into IPv6.
OPENS_AND_CLOSES = "tcp[13] & 7 != 0 or (ip6[6] = 6 and ip6[53] & 7 != 0)"
# A closed socket's ports are not used again this soon.
_SAME_FLOW_NS = 10 * 10**9
# Time for the last close in a capture to reach its client, and for the client to log the flow.
_SETTLE_SECONDS = 2


def whole_flows(wire: Path) -> Iterator[tuple[FlowKey, int]]:
    """The flows that the capture shows opening, and the client closing or either side resetting."""
    opened: dict[FlowKey, tuple[int, int]] = {}
    command = ["tcpdump", "-Z", "root", "--nano", "-r", str(wire), "-w", "-", OPENS_AND_CLOSES]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as reader:
        assert reader.stdout
        for segment in segments(reader.stdout):
            flow = segment.flow
            if segment.flags & (SYN | ACK) == SYN:
                if flow not in opened or opened[flow][0] != segment.seq:
                    opened[flow] = segment.seq, segment.time_ns
            elif segment.flags & RST or (segment.flags & FIN and segment.from_client):
                if flow in opened:
                    yield flow, opened.pop(flow)[1]


class Logged(NamedTuple):
    """A proxy's own word on a flow that it made."""

    start_ns: int
    outcome: str
    answered: bool
    decoy: str = ""
    visit: int = 0
    profile: int = 0


def client_flows(lab: Lab) -> dict[FlowKey, list[Logged]]:
    """The flows that the proxies have ended so far."""
    return logged_flows(lab.dir / "log")


def logged_flows(folder: Path) -> dict[FlowKey, list[Logged]]:
    flows = defaultdict(list)
    for log in folder.glob("*.flows.jsonl"):
        for line in log.read_text().split("\n")[:-1]:
            row = json.loads(line)
            key = FlowKey(*(row[field] for field in FlowKey._fields))
            flows[key].append(Logged(**{name: row[name] for name in row.keys() & Logged._fields}))
    return flows


def find(ours: dict[FlowKey, list[Logged]], flow: FlowKey, start: int) -> Logged | None:
    found = (each for each in ours.get(flow, []) if abs(each.start_ns - start) < _SAME_FLOW_NS)
    return next(found, None)


def write(lab: Lab, wire: Path, out: Path) -> None:
    """A flow to a decoy that no proxy made is ordinary, whichever program made it."""
    time.sleep(_SETTLE_SECONDS)
    plan, history, ours = lab.plan, links.history(lab), client_flows(lab)
    clients = {address: host for host in plan.clients for address in host.addresses}
    decoys = {address: host for host in plan.sites for address in host.addresses}
    with out.open("w", newline="") as file:
        rows = csv.writer(file, lineterminator="\n")
        rows.writerow(HEADER)
        for flow, start in sorted(whole_flows(wire), key=lambda found: found[1]):
            if flow.client_ip not in clients or flow.decoy_ip not in decoys:
                continue
            _, conditions = history[bisect_right(history, start, key=lambda each: each[0]) - 1]
            taps = route(plan, conditions, clients[flow.client_ip], decoys[flow.decoy_ip])
            logged = find(ours, flow, start)
            rows.writerow((*flow, start, logged.outcome if logged else "ordinary", taps.kind))
