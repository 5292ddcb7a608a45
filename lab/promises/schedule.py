"""A seeded schedule of faults, some of them set off by a step of a handoff."""

import ctypes
import os
import random
import signal
import socket
import struct
import time
from dataclasses import dataclass, replace
from typing import Callable

from lab import faults, hook, routers, station
from lab.backplane import KIND_OFFSET, Kind
from lab.plan import EAST, WARDEN, WEST, Host, Plan
from lab.runtime import Lab, end_process, in_parallel
from lab.wiring import BACKPLANE

_UNDO = {"kill": "restart", "pause": "resume", "cut": "heal", "unplug": "plug"}
_LASTING: dict[str, Callable[[Lab, Host, float], None]] = {
    "wipe": faults.wipe, "observe": faults.observe, "lend": faults.lend, "offline": faults.offline,
    "sleep": faults.sleep, "uplink": faults.lose_uplink, "resolver": faults.lose_resolver,
    "starve": faults.starve, "narrow": faults.narrow}
CRASHES = ("kill", "restart", "wipe")
_AT_STEPS = ("kill", "pause")
_WEIGHTS = {"kill": 3, "pause": 3, "restart": 1, "wipe": 2, "cut": 2, "reroute": 2}
_LONGEST_SECONDS = 1.0
# This share of a tap's cuts and wipes lasts longer than any retry of a handoff's messages.
_OUTAGE_SHARE, _OUTAGE_SECONDS = 0.25, (5, 10)
# A host is left alone for this long after a fault ends.
_REST_SECONDS = 3.0
# A lone crash has this long to itself. Half stay dead for longer than recovery may take.
_LONE_SECONDS, _LONE_DEAD_SECONDS = 4.0, 2.5
# A stall of a relay, such as a busy machine causes, and how often one comes.
_STALL_SECONDS, _STALL_GAP_SECONDS = (0.03, 0.25), 1.0
# A short absence of a relay, and one for which a guess at its death would be tempting.
_ABSENCE_SECONDS, POWERLESS_SECONDS = 3.0, 8.0
# A lasting fault outlasts the rule of 60 s. Streams must outlive a brief one of a relay's uplink.
_LASTING_SECONDS, _BRIEF_SECONDS, _OVERLOAD_SECONDS = 70, (2, 15), 28
# Streams wait for 15 minutes.
_LONGEST_OUTAGE_SECONDS = 600
# Enough to show that service is back before the next fault.
_LONG_REST_SECONDS = 20
# Among real routers: each fault's class for the judges, its weight, and its range of seconds.
_ROUTED = {"power-off": ("wipe", 2, (2, 10)), "hang": ("wipe", 2, (2, 10)),
           "cut": ("cut", 2, (0.5, 10)), "slow": ("cut", 2, (0.5, 10)),
           "relay-kill": ("kill", 1, (0.02, 1)), "router-kill": ("router", 0.5, (0.02, 1)),
           "warden-kill": ("warden", 1.5, (0.02, 3)), "warden-pause": ("warden", 1, (0.02, 3)),
           "warden-cut": ("warden", 1, (0.02, 3)), "hook-kill": ("warden", 1, (0.02, 1)),
           "take-back": ("warden", 1, (0, 0))}
# A router's restart would start what the carrier has shut by hand.
_UNTIDY = {how: each for how, each in _ROUTED.items() if how != "router-kill"} | {
    "hook-pause": ("warden", 2, (0.5, 4)), "withdraw": ("router", 1, (1, 6))}
_REPAIRS: dict[str, Callable[[Lab, Host], None]] = {
    "power-off": faults.power_on, "hang": faults.power_on, "cut": faults.heal, "slow": faults.heal,
    "kill": station.launch, "pause": faults.resume}
_ROUTED_GAP_SECONDS = 4
_ETH_P_ALL, _SO_ATTACH_FILTER = 3, 26


@dataclass
class Fault:
    at: float  # seconds into the schedule
    kind: str
    host: str = ""
    seconds: float = 0  # until it is undone
    step: str = ""  # the backplane message to or from the host that sets it off
    start_ns: int = 0
    end_ns: int = 0
    peer: str = ""  # the relay from which a tap is parted
    how: str = ""  # among real routers: what is done, where `kind` only tells the judges its class

    @property
    def crashes(self) -> bool:
        return self.kind in CRASHES


def draw(plan: Plan, seed: int, count: int, seconds: float) -> list[Fault]:
    dice = random.Random(seed)
    rested = {host.name: 0.0 for host in plan.nodes}
    schedule = []
    for index in range(count):
        at = (index + dice.random()) * seconds / count
        kind = dice.choices(list(_WEIGHTS), list(_WEIGHTS.values()))[0]
        free = [name for name, since in rested.items() if since <= at]
        if kind == "reroute" or not free:
            schedule.append(Fault(at, "reroute"))
            continue
        lasts = dice.choice((_LONGEST_SECONDS, dice.uniform(0.02, _LONGEST_SECONDS)))
        step = dice.choice(list(Kind)).name if kind in _AT_STEPS and dice.random() < 0.7 else ""
        host = dice.choice(free)
        if kind in ("cut", "wipe") and plan.host(host) in plan.taps:
            lasts = dice.uniform(*_OUTAGE_SECONDS) if dice.random() < _OUTAGE_SHARE else lasts
        schedule.append(Fault(at, kind, host, lasts, step))
        rested[host] = at + lasts + _REST_SECONDS
    return schedule


def lone_crashes(plan: Plan, seed: int, seconds: float) -> list[Fault]:
    """The relays take turns, so each has had the longest to gather users."""
    dice = random.Random(seed)
    return [
        Fault((1 + index) * _LONE_SECONDS, dice.choice(("kill", "wipe")),
              plan.relays[index % len(plan.relays)].name,
              dice.choice((_LONE_DEAD_SECONDS, dice.uniform(0.02, _LONGEST_SECONDS))))
        for index in range(int(seconds / _LONE_SECONDS))
    ]


def _one_by_one(faults: list[Fault], seconds: float, rest: float) -> list[Fault]:
    """As many as fit, in turn."""
    schedule, at = [], 0.0
    for fault in faults:
        if at + fault.seconds <= seconds:
            schedule.append(replace(fault, at=at))
        at += fault.seconds + rest
    return schedule


def stalls(plan: Plan, seed: int, seconds: float) -> list[Fault]:
    dice = random.Random(seed)
    return [Fault(index * _STALL_GAP_SECONDS, "stall", dice.choice(plan.relays).name,
                  dice.choice((*_STALL_SECONDS, dice.uniform(*_STALL_SECONDS))))
            for index in range(int(seconds / _STALL_GAP_SECONDS))]


def paused_clients(plan: Plan, seed: int, seconds: float) -> list[Fault]:
    """The clients take turns, one each second."""
    dice = random.Random(seed)
    return [Fault(index, "pause", plan.clients[index % len(plan.clients)].name,
                  dice.uniform(0.02, _ABSENCE_SECONDS)) for index in range(int(seconds))]


def crashes_at_both_ends(plan: Plan, seed: int, seconds: float) -> list[Fault]:
    """Proxies and relays are killed and paused in turn, and relays lose power."""
    dice = random.Random(seed)
    faults = [Fault(0, kind, dice.choice(hosts).name, dice.uniform(0.02, _LONGEST_SECONDS))
              for _ in range(int(seconds))
              for kind, hosts in (("kill", plan.clients), ("pause", plan.relays),
                                  ("kill", plan.clients), ("kill", plan.relays),
                                  ("pause", plan.clients), ("wipe", plan.relays))]
    return _one_by_one(faults, seconds, _LONE_SECONDS)


def lone_tap_faults(plan: Plan, seed: int, seconds: float) -> list[Fault]:
    """Each round has every fault of a tap once, with a brief and a long cut and wipe."""
    dice, faults = random.Random(seed), []
    for _ in range(int(seconds)):
        kinds = [(kind, dice.uniform(0.02, _LONGEST_SECONDS)) for kind in _WEIGHTS]
        kinds += [(kind, dice.uniform(*_OUTAGE_SECONDS)) for kind in ("cut", "wipe")]
        faults += [Fault(0, kind, "" if kind == "reroute" else dice.choice(plan.taps).name, lasts)
                   for kind, lasts in dice.sample(kinds, len(kinds))]
    return _one_by_one(faults, seconds, _LONE_SECONDS)


def lone_partings(plan: Plan, seed: int, seconds: float) -> list[Fault]:
    dice = random.Random(seed)
    faults = [Fault(0, "part", dice.choice(plan.taps).name,
                    dice.uniform(*dice.choice(((0.02, _LONGEST_SECONDS), _OUTAGE_SECONDS))),
                    peer=dice.choice(plan.relays).name) for _ in range(int(seconds))]
    return _one_by_one(faults, seconds, _LONE_SECONDS)


def lone_changes(plan: Plan, seed: int, seconds: float) -> list[Fault]:
    dice = random.Random(seed)
    faults = [Fault(0, ("lend", "observe")[turn % 2], dice.choice(plan.taps).name,
                    dice.uniform(1, _ABSENCE_SECONDS)) for turn in range(int(seconds))]
    return _one_by_one(faults, seconds, _LONE_SECONDS)


def lone_link_faults(plan: Plan, seed: int, seconds: float) -> list[Fault]:
    dice = random.Random(seed)
    faults = [Fault(0, "unplug", dice.choice(plan.taps).name,
                    dice.uniform(*dice.choice(((0.02, _LONGEST_SECONDS), _OUTAGE_SECONDS))))
              for _ in range(int(seconds))]
    return _one_by_one(faults, seconds, _LONE_SECONDS)


def absences(plan: Plan, _seed: int, seconds: float) -> list[Fault]:
    """The relays take turns to lose power, to be paused, and to be cut off briefly and long."""
    # Users leave a relay that is long away, so neither long fault strikes where the last one did.
    kinds = ((0, "wipe", POWERLESS_SECONDS), (1, "pause", _ABSENCE_SECONDS),
             (2, "cut", _ABSENCE_SECONDS), (2, "cut", POWERLESS_SECONDS))
    relays = [relay.name for relay in plan.relays]
    return _one_by_one([Fault(0, kind, relays[(turn + index) % len(relays)], lasts)
                        for turn in range(int(seconds)) for index, kind, lasts in kinds],
                       seconds, _LONE_SECONDS)


def crashes_ending_with_relays(plan: Plan, seed: int, seconds: float) -> list[Fault]:
    """A killed proxy's destinations would otherwise wait for a quarter of an hour."""
    return [*crashes_at_both_ends(plan, seed, seconds),
            *(Fault(seconds + turn * _LONE_SECONDS, "kill", relay.name)
              for turn, relay in enumerate(plan.relays, 1))]


def outages(plan: Plan, seed: int, seconds: float) -> list[Fault]:
    """Two thirds of the users go offline or sleep, a tap is cut off, and then a relay hangs."""
    dice = random.Random(seed)
    lasts = min(max(seconds / 3 - _LONG_REST_SECONDS, _LASTING_SECONDS), _LONGEST_OUTAGE_SECONDS)
    turn = lasts + _LONG_REST_SECONDS
    return [*(Fault(dice.uniform(0, _LONE_SECONDS), kind, client.name, lasts)
              for first, kind in enumerate(("offline", "sleep"))
              for client in plan.clients[first::3]),
            Fault(turn, "cut", dice.choice(plan.taps).name, lasts),
            Fault(2 * turn, "pause", dice.choice(plan.relays).name, lasts)]


def dead_ends(plan: Plan, seed: int, seconds: float) -> list[Fault]:
    """Uplinks and resolvers fail. Users leave after a lasting fault, and the next follows them."""
    dice = random.Random(seed)
    first, second = (relay.name for relay in dice.sample(plan.relays, 2))
    faults = [fault for _ in range(int(seconds)) for fault in (
        Fault(0, "uplink", first, _LASTING_SECONDS),
        Fault(0, "resolver", second, dice.uniform(*_BRIEF_SECONDS)),
        Fault(0, "resolver", second, _LASTING_SECONDS),
        Fault(0, "uplink", first, dice.uniform(*_BRIEF_SECONDS)))]
    return _one_by_one(faults, seconds, _LONG_REST_SECONDS)


def overloads(plan: Plan, seed: int, seconds: float) -> list[Fault]:
    """A relay is short of time or of backplane."""
    dice = random.Random(seed)
    faults = [Fault(0, kind, dice.choice(plan.relays).name, _OVERLOAD_SECONDS)
              for _ in range(int(seconds)) for kind in dice.sample(("starve", "narrow"), 2)]
    return _one_by_one(faults, seconds, _LONG_REST_SECONDS)


def among_routers(plan: Plan, seed: int, seconds: float) -> list[Fault]:
    """They overlap. A lab with no warden gets the same ones, but for the warden's own."""
    dice, schedule = random.Random(seed), []
    rested: dict[str, float] = {}
    table = _UNTIDY if plan.options.untidy else _ROUTED
    for index in range(int(seconds / _ROUTED_GAP_SECONDS)):
        at = (index + dice.random()) * _ROUTED_GAP_SECONDS
        how = dice.choices(list(table), [weight for _, weight, _ in table.values()])[0]
        kind, _, span = table[how]
        hosts = {"kill": plan.relays, "warden": [WARDEN],
                 "router": [WEST] if how == "withdraw" else plan.routers}
        host, lasts = dice.choice(hosts.get(kind, plan.taps)).name, dice.uniform(*span)
        if rested.get(host, 0) <= at:
            schedule.append(Fault(at, kind, host, lasts, how=how))
            rested[host] = at + lasts + _REST_SECONDS
    return [fault for fault in schedule if fault.host in plan.hosts]


def _inflict_among_routers(lab: Lab, host: Host, how: str, seconds: float) -> None:
    """No repair waits for a node to be ready, since other faults may keep it from that."""
    if how == "take-back":
        hook.take_back(lab)
    elif how == "hook-kill":
        lab.stop(EAST, hook.JOB, signal.SIGKILL)
        time.sleep(seconds)
        hook.start(lab)
    elif how == "hook-pause":
        hook.send(lab, signal.SIGSTOP)
        time.sleep(seconds)
        hook.send(lab, signal.SIGCONT)
    elif how == "withdraw":
        routers.set_announcing(lab, lab.plan.taps[-1], False)
        time.sleep(seconds)
        routers.set_announcing(lab, lab.plan.taps[-1], True)
    elif how == "router-kill":
        lab.stop(host, routers.JOB, signal.SIGKILL)
        time.sleep(seconds)
        routers.launch(lab, host)
    else:
        name = how.removeprefix("warden-").removeprefix("relay-")
        faults.inject(lab, name, host.name)
        time.sleep(seconds)
        _REPAIRS[name](lab, host)


def _stall(lab: Lab, host: Host, seconds: float) -> None:
    faults.pause(lab, host)
    time.sleep(seconds)
    faults.resume(lab, host)


def _signal_at_step(lab: Lab, host: Host, fault: Fault) -> None:
    """The signal races the message, so it lands just before or just after it is handled."""
    code = [(0x30, 0, 0, KIND_OFFSET), (0x15, 0, 1, Kind[fault.step]), (6, 0, 0, 1), (6, 0, 0, 0)]
    program = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *each) for each in code))
    with lab.inside(BACKPLANE):
        wire = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, 0)
        wire.setsockopt(socket.SOL_SOCKET, _SO_ATTACH_FILTER,
                        struct.pack("HP", len(code), ctypes.addressof(program)))
        wire.bind((host.name, _ETH_P_ALL))
    with wire:
        pid = lab.pid(host, station.JOB)
        wire.settimeout(_LONGEST_SECONDS)
        try:
            wire.recv(1)
        except TimeoutError:
            fault.step = ""
        fault.start_ns = time.time_ns()
        if pid and fault.kind == "kill":
            end_process(pid)  # its first thread ends before its files are closed
        elif pid:
            os.kill(pid, signal.SIGSTOP)


def _inflict(lab: Lab, fault: Fault) -> None:
    if fault.how:
        return _inflict_among_routers(lab, lab.plan.host(fault.host), fault.how, fault.seconds)
    lab.check_running(fault.host, station.JOB)
    if fault.step:
        _signal_at_step(lab, lab.plan.host(fault.host), fault)
    elif fault.kind == "stall":
        _stall(lab, lab.plan.host(fault.host), fault.seconds)
    elif fault.kind == "part":
        faults.part(lab, lab.plan.host(fault.host), fault.peer, fault.seconds)
    elif fault.kind in _LASTING:
        _LASTING[fault.kind](lab, lab.plan.host(fault.host), fault.seconds)
    else:
        faults.inject(lab, fault.kind, fault.host)
    if fault.kind in _UNDO:
        time.sleep(max(0, fault.seconds - (time.time_ns() - fault.start_ns) / 1e9))
        faults.inject(lab, _UNDO[fault.kind], fault.host)


def play(lab: Lab, schedule: list[Fault]) -> None:
    """Fills in when each fault really began and ended. One host's faults never overlap."""
    began = time.monotonic()

    def play_host(name: str) -> None:
        for fault in (each for each in schedule if each.host == name):
            time.sleep(max(0, began + fault.at - time.monotonic()))
            fault.start_ns = time.time_ns()
            if name:
                _inflict(lab, fault)
            else:
                faults.reroute(lab)
            fault.end_ns = time.time_ns()

    names = {fault.host for fault in schedule}
    in_parallel(play_host, names, threads=1 + len(names))
