"""A lab's hosts, processes, routes and counters."""

from dataclasses import asdict
from typing import Any

from lab import censor, fleet, links, station
from lab.plan import Host
from lab.routes import route
from lab.runtime import Lab, in_parallel, process_fields
from lab.wiring import BACKPLANE, INTERNET


def _host(lab: Lab, host: Host) -> dict[str, Any]:
    jobs = lab.jobs(host)
    pid = jobs.get(station.JOB, jobs.get("server"))
    state = "up" if station.JOB not in jobs else "running" if pid else "dead"
    if pid and process_fields(pid)[:1] == ["T"]:
        state = "paused"
    entry: dict[str, Any] = asdict(host)
    entry.update(namespace=lab.namespace(host), state=state, pid=pid, jobs=jobs)
    if host.backplane and state == "running":
        entry["counters"] = station.metrics(lab, host)
    if host in lab.plan.clients:
        entry["link"] = dict(zip(("up", "down"), map(asdict, lab.plan.access(host))))
    if host in lab.plan.decoys:
        entry["link"] = asdict(lab.plan.tap_to_decoy(host))
    return entry


def collect(lab: Lab) -> dict[str, Any]:
    plan, conditions = lab.plan, links.conditions(lab)
    hosts = in_parallel(lambda host: _host(lab, host), plan.hosts.values())
    routes = [
        {"client": client.name, "decoy": decoy.name, "kind": taps.kind, **asdict(taps)}
        for client in plan.clients
        for decoy in plan.sites
        for taps in [route(plan, conditions, client, decoy)]
    ]
    return {
        "lab": lab.name,
        "folder": str(lab.dir),
        "ca_file": str(lab.ca_file),
        "fleet_file": str(fleet.fleet_file(lab)),
        "bundle": str(fleet.bundle_file(lab)),
        "options": asdict(plan.options),
        "conditions": asdict(conditions),
        "hosts": {host["name"]: host for host in hosts},
        "routes": routes,
        "counters": {
            "censor": {"blocked": censor.blocked_packets(lab)},
            **{fabric: links.counters(lab, fabric) for fabric in (INTERNET, BACKPLANE)},
        },
    }


def as_text(status: dict[str, Any]) -> str:
    lines = [f"lab '{status['lab']}', with its logs in {status['folder']}/log", ""]
    for host in status["hosts"].values():
        state = "cut" if host["name"] in status["conditions"]["cut"] else host["state"]
        addresses = "  ".join(filter(None, (host["ipv4"], host["ipv6"], host["backplane"])))
        lines.append(f"{host['name']:10}{state:9}{host['pid'] or '':<9}{addresses}")
    lines.append("")
    for name, counters in status["counters"].items():
        lines.append(f"{name:10}" + "  ".join(f"{key} {n}" for key, n in counters.items()))
    return "\n".join(lines)
