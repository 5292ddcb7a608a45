"""Every daemon of the fleet under page loads, the fleet's handshake rate, and failures."""

import time
from collections import Counter
from dataclasses import replace
from typing import Iterable

from bench.fleet_runs import crowd, figures
from bench.report import Figure
from lab import backplane, faults, labels, session, station, traffic
from lab.backplane import Kind
from lab.plan import Host, Options
from lab.promises import record, trial
from lab.promises.schedule import Fault
from lab.routes import Conditions, route
from lab.runtime import BIN, Lab, in_parallel, wait_until
from lab.wiring import INTERNET

HANDSHAKES_PER_LINK = 25_000
READING = (5, 15)
STEADY_SECONDS, PHASE_SECONDS = 45, 10
_FLOWS = "refract_relay_flows"
_RECORD_BYTES = "refract_relay_cover_bytes_total"
Span = tuple[int, int]


def _replay(lab: Lab) -> tuple[Span, list[Figure]]:
    taps, start = lab.plan.taps, time.time_ns()
    checked = crowd.total(lab, taps, "refract_tap_checks_total")
    jobs = {f"hellos-{tap.name}": tap.name for tap in taps}
    in_parallel(lambda job: lab.spawn(INTERNET, job, [
        BIN / "lab-hellos", "--decoy", f"{lab.plan.decoys[0].ipv4}:443", "--seconds", PHASE_SECONDS,
        "--rate", HANDSHAKES_PER_LINK, "--tap", jobs[job]]), jobs, len(jobs))
    wait_until(lambda: not any(lab.pid(INTERNET, job) for job in jobs), "the replay",
               2 * PHASE_SECONDS)
    span = start, time.time_ns()
    checked = crowd.total(lab, taps, "refract_tap_checks_total") - checked
    counts = sum((Counter(row) for job in jobs for row in record.rows(lab.log(INTERNET, job))),
                 Counter[str]())
    return span, [
        Figure("replay: handshakes", counts["handshakes"] / PHASE_SECONDS, "/s",
               HANDSHAKES_PER_LINK * len(taps), ratio_at_least=0.99),
        Figure("replay: tag checks", checked / PHASE_SECONDS, "/s",
               counts["handshakes"] / PHASE_SECONDS),
        Figure("replay: frames lost in the taps", counts["sent"] - counts["arrived"], at_most=0),
    ]


def _control_traffic(lab: Lab) -> list[Figure]:
    folder = lab.dir / "volumes"
    folder.mkdir()
    with backplane.recording(lab, folder, (), 64):
        before = crowd.total(lab, lab.plan.relays, _RECORD_BYTES)
        time.sleep(PHASE_SECONDS)
        refracted = crowd.total(lab, lab.plan.relays, _RECORD_BYTES) - before
    packets, sizes = backplane.volumes(folder)
    for kind in backplane.FLOWS_OWN:
        del sizes[kind]
    pings = sum(sizes.pop(kind, 0) for kind in (Kind.PING, Kind.PONG, Kind.MEASURE, Kind.MEASURED))
    flows = packets[Kind.TAGGED]
    return [
        Figure("control traffic but pings", sizes.total() / flows, "B/flow", refracted / flows,
               ratio_at_most=0.05),
        Figure("pings", pings / flows, "B/flow", refracted / flows),
    ]


def _fail(lab: Lab, kind: str, undo: str, hosts: list[Host], log: list[Fault]) -> Span:
    start = time.time_ns()
    in_parallel(lambda host: faults.inject(lab, kind, host.name), hosts, len(hosts))
    end = crowd.pass_time(PHASE_SECONDS)[1]
    in_parallel(lambda host: faults.inject(lab, undo, host.name), hosts, len(hosts))
    log += [Fault(0, kind, host.name, start_ns=start, end_ns=time.time_ns()) for host in hosts]
    time.sleep(3)
    return start, end


class Attempts:
    """The proxies' flows on routes that have a gate."""

    def __init__(self, lab: Lab) -> None:
        hosts = lab.plan.by_address
        self._flows = []
        for key, logged in labels.client_flows(lab).items():
            client = hosts[key.client_ip]
            taps = route(lab.plan, Conditions(), client, hosts[key.decoy_ip])
            self._flows += [(flow, {client.name, *taps.up, *taps.down})
                            for flow in logged if taps.down]

    def won(self, span: Span, without: Iterable[str] = ()) -> float:
        """In percent, of those that needed none of these hosts."""
        outcomes = [flow.outcome == "refracted" for flow, needs in self._flows
                    if span[0] <= flow.start_ns < span[1] and needs.isdisjoint(without)]
        return 100 * sum(outcomes) / len(outcomes)

    def busiest_second(self, span: Span) -> int:
        return max(Counter((flow.start_ns - span[0]) // 10**9 for flow, _ in self._flows
                           if span[0] <= flow.start_ns < span[1]).values())


def _users_of(lab: Lab, relay: Host) -> set[str]:
    """By the streams that the origin got from it."""
    ids = {end["id"] for end in record.rows(lab.log(lab.plan.origin, "streams"))
           if end["peer"] in relay.addresses}
    return {client.name for client in lab.plan.clients
            if any(end["id"] in ids for end in record.rows(lab.log(client, "streams")))}


def _measure(lab: Lab) -> list[Figure]:
    plan, log = lab.plan, list[Fault]()
    with record.watching(lab):
        traffic.start_ordinary(lab, len(plan.clients) / 8, plan.seed)
        for user, host in enumerate(plan.clients):
            crowd.browse(lab, host, user, READING[1] + STEADY_SECONDS + 7 * PHASE_SECONDS, READING)
        with record.streaming(lab, plan.seed, 1):
            time.sleep(READING[1])
            steady = crowd.pass_time(STEADY_SECONDS)
            control = _control_traffic(lab)
            replay, replay_figures = _replay(lab)
            tap = plan.taps[0]
            no_tap = _fail(lab, "cut", "heal", [tap], log)
            relay = max(plan.relays, key=lambda one: crowd.total(lab, [one], _FLOWS))
            no_relay = _fail(lab, "kill", "restart", [relay], log)
            no_third = _fail(lab, "kill", "restart", plan.relays[::3], log)
            traffic.stop_ordinary(lab)
        wait_until(lambda: not any(lab.pid(host, crowd.JOB) for host in plan.clients), "pages", 300)
        time.sleep(30)
    verdict, attempts = trial.judge(lab, log), Attempts(lab)
    usual, loads = attempts.won(steady), crowd.loads(lab, plan.clients, *steady)
    return [
        Figure("daemons", sum(station.ready(lab, node) for node in plan.nodes),
               at_least=len(plan.nodes)),
        *figures.pages(loads, crowd.repeat_directly(lab, loads)),
        Figure("handoffs won", usual, "%"),
        *control,
        *replay_figures,
        Figure("replay: handoffs won", attempts.won(replay), "%", usual, ratio_at_least=0.99),
        Figure("a tap cut off: other handoffs won", attempts.won(no_tap, [tap.name]), "%", usual,
               ratio_at_least=0.99),
        Figure("a relay killed: other handoffs won", attempts.won(no_relay, _users_of(lab, relay)),
               "%", usual, ratio_at_least=0.99),
        Figure("a third of the relays killed: peak of new flows", attempts.busiest_second(no_third),
               "/s", attempts.busiest_second(steady), ratio_at_most=2),
        *figures.promises(verdict),
    ]


def run(size: Options) -> list[Figure]:
    with session.running("fleet", replace(size, routes="mixed", visits=crowd.VISITS)) as lab:
        return _measure(lab)
