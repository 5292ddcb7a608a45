"""The product's programs in the lab: a daemon on each tap, relay and client host."""

import http.client
import re
from collections import Counter
from contextlib import closing
from pathlib import Path

from lab import fleet, hook, links, routers
from lab.errors import LabError
from lab.plan import Host
from lab.runtime import PROGRAMS, RELAY_BIN, Argv, Lab, in_parallel, run

JOB = "daemon"
PROXY_PORT = 1080
PROXY = f"socks5h://127.0.0.1:{PROXY_PORT}"
_MONTH_SECONDS = 30 * 86400


def state_dir(lab: Lab, host: Host) -> Path:
    """All that a daemon keeps across restarts: a tap's pinned maps, a client's memory."""
    return lab.dir / "state" / host.name / "daemon"


def flow_log(lab: Lab, client: Host) -> Path:
    return lab.dir / "log" / f"{client.name}.flows.jsonl"


def _command(lab: Lab, host: Host) -> Argv:
    plan = lab.plan
    node = ["--fleet", fleet.fleet_file(lab), "--name", host.name]
    if host in plan.taps:
        return [PROGRAMS / "refract-tap", *node, "--pin-dir", state_dir(lab, host)]
    if host in plan.wardens:
        return [PROGRAMS / "refract-warden", *node, "--hook", hook.socket_file(lab)]
    if host in plan.relays:
        folder = PROGRAMS.parent / "sanitize" / "bin" if plan.options.slow_relays else RELAY_BIN
        ahead = plan.random("clock", host.name).randrange(1, _MONTH_SECONDS)
        clocks = f"--monotonic={ahead}", f"--boottime={ahead}"
        skew = ["unshare", "--time", *clocks] if plan.options.skewed else []
        return [*skew, folder / "refract-relay", *node]
    return [*fleet.client(lab), "--state", state_dir(lab, host), "--flow-log", flow_log(lab, host),
            *plan.options.client_flags]


def daemon_hosts(lab: Lab) -> list[Host]:
    plan = lab.plan
    return [*plan.nodes, *plan.clients] if plan.options.product else []


def _get(lab: Lab, node: Host, path: str) -> str | None:
    connection = http.client.HTTPConnection(node.backplane, fleet.METRICS_PORT, timeout=2)
    try:
        with lab.inside(node), closing(connection):
            connection.request("GET", path)
            response = connection.getresponse()
            return response.read().decode() if response.status == 200 else None
    except (OSError, http.client.HTTPException):
        return None


def metrics(lab: Lab, node: Host) -> dict[str, float]:
    """A tap's or relay's series by their full names, labels included. Empty if it is silent."""
    lines = (_get(lab, node, "/metrics") or "").splitlines()
    pairs = (line.rsplit(" ", 1) for line in lines if line and not line.startswith("#"))
    return {series: float(value) for series, value in pairs}


def outcomes(lab: Lab, relay: Host) -> Counter[str]:
    """What became of the tagged flows that a relay was told of."""
    return +Counter({
        " ".join(re.findall('"(.*?)"', series)).strip(): int(count)
        for series, count in metrics(lab, relay).items()
        if series.startswith("refract_relay_handoffs_total")
    })


def ready(lab: Lab, host: Host) -> bool:
    if host.backplane:
        return _get(lab, host, "/health") is not None
    return lab.listening(host, PROXY_PORT)


def launch(lab: Lab, host: Host, flags: Argv = ()) -> None:
    if lab.pid(host, JOB):
        raise LabError(f"{host.name}'s daemon is running already")
    state = state_dir(lab, host)
    state.parent.mkdir(parents=True, exist_ok=True)
    if host in lab.plan.taps and not state.parent.is_mount():
        run(["mount", "-t", "bpf", "bpf", state.parent])
    state.mkdir(exist_ok=True)
    lab.spawn(host, JOB, [*_command(lab, host), *flags],
              {"RUNTIME_DIRECTORY": str(state)} if host in lab.plan.relays else None)


def wait_ready(lab: Lab, host: Host) -> None:
    lab.wait_for(host, JOB, lambda: ready(lab, host))


def start(lab: Lab) -> None:
    """Routes come onto the taps once all are ready, and only then do the proxies start."""
    nodes = [*lab.plan.taps, *lab.plan.relays]
    in_parallel(lambda host: launch(lab, host), nodes)
    in_parallel(lambda host: wait_ready(lab, host), nodes)
    with links.changing(lab) as conditions:
        conditions.avoided.clear()
    routers.wait_for_links(lab, lab.plan.taps)
    if lab.plan.wardens:
        hook.start(lab)
    others = [*lab.plan.wardens, *lab.plan.clients]
    in_parallel(lambda host: launch(lab, host), others)
    in_parallel(lambda host: wait_ready(lab, host), others)
