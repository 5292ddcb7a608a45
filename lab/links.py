"""Starts the link simulators, changes what they carry, and reads their counters."""

import json
import socket
import time
from contextlib import contextmanager
from dataclasses import asdict, replace
from itertools import accumulate
from pathlib import Path
from typing import Any, Iterable, Iterator

from lab import routers, wiring
from lab.errors import LabError
from lab.routes import Conditions
from lab.runtime import BIN, CORES, LINK_CORES, Lab, locked
from lab.wiring import BACKPLANE, INTERNET

JOB = "linksim"


def control_path(lab: Lab, fabric: str) -> Path:
    return lab.dir / f"{fabric}.sock"


def ask(lab: Lab, fabric: str, config: dict[str, Any] | None = None) -> dict[str, Any]:
    with socket.socket(socket.AF_UNIX) as control:
        try:
            control.connect(str(control_path(lab, fabric)))
        except OSError as error:
            raise LabError(f"the {fabric}'s link simulator does not answer: {error}") from None
        if config:
            control.sendall(json.dumps(config).encode())
        control.shutdown(socket.SHUT_WR)
        with control.makefile() as stream:
            reply: dict[str, Any] = json.load(stream)
    if "error" in reply:
        raise LabError(f"the {fabric}'s link simulator says: {reply['error']}")
    return reply


def _history_path(lab: Lab) -> Path:
    return lab.dir / "conditions.jsonl"


def history(lab: Lab) -> list[tuple[int, Conditions]]:
    """Each set of conditions that the lab has had, with the calendar time (ns) when it began."""
    return read_history(_history_path(lab))


def read_history(path: Path) -> list[tuple[int, Conditions]]:
    lines = map(json.loads, path.read_text().splitlines())
    return [(since, Conditions(**fields)) for since, fields in lines]


def conditions(lab: Lab) -> Conditions:
    return history(lab)[-1][1]


def _apply(lab: Lab, new: Conditions) -> None:
    load(lab, new, (wiring.internet(lab.plan, new), wiring.backplane(lab.plan, new)))


def load(lab: Lab, new: Conditions, configs: Iterable[dict[str, Any]]) -> None:
    """Gives the two simulators the tables that stand for these conditions."""
    since = time.time_ns()
    for fabric, config in zip((INTERNET, BACKPLANE), configs):
        ask(lab, fabric, config)
    if lab.plan.routers:
        routers.obey(lab, new)
        new = replace(new, chosen=routers.look_up(lab, new.chosen))
    _note(lab, since, new)


def _note(lab: Lab, since: int, new: Conditions) -> None:
    with _history_path(lab).open("a") as file:
        file.write(json.dumps([since, asdict(replace(new, settled_ns=time.time_ns()))]) + "\n")


def note_routes(lab: Lab, since: int) -> None:
    """The routers may have changed their routes by themselves, at any time since then."""
    with locked(lab.dir / "conditions.lock"):
        began, old = history(lab)[-1]
        if (chosen := routers.look_up(lab, old.chosen)) != old.chosen:
            _note(lab, max(since, began), replace(old, chosen=chosen))


@contextmanager
def changing(lab: Lab) -> Iterator[Conditions]:
    """Yields the conditions to edit. They hold on the wire once the block has ended."""
    with locked(lab.dir / "conditions.lock"):
        edited = conditions(lab)
        yield edited
        _apply(lab, edited)


def launch(lab: Lab, more: dict[str, list[object]] | None = None,
           threads: dict[str, int] | None = None) -> None:
    plan = lab.plan
    most = max(1, CORES // 3)
    wanted = {INTERNET: 2 + len(plan.clients) // 4,
              BACKPLANE: max(1 + len(plan.relays) // 2, min(5, len(plan.clients) // 4))}
    wanted = {fabric: min(count, most) for fabric, count in wanted.items()}
    if plan.options.apart and LINK_CORES:
        # A thread that has to wait for another's core delivers milliseconds late.
        wanted = {INTERNET: max(LINK_CORES - LINK_CORES // 3, 3), BACKPLANE: LINK_CORES // 3}
    wanted = threads or wanted
    for fabric, count in wanted.items():
        flags = ["--control", control_path(lab, fabric), "--threads", count]
        flags += ["--by-pair"] if fabric == BACKPLANE else []
        lab.spawn(fabric, JOB, [BIN / "lab-linksim", *flags, *(more or {}).get(fabric, [])])
    for fabric in wanted:
        lab.wait_for(fabric, JOB, control_path(lab, fabric).exists)


def start(lab: Lab) -> None:
    launch(lab)
    _apply(lab, Conditions(avoided=[tap.name for tap in lab.plan.taps]))


def counters(lab: Lab, fabric: str) -> dict[str, int]:
    """`late_us_pN` bounds how long after it was due that percentile of the frames left."""
    reply = ask(lab, fabric)
    sums = list(accumulate(reply.pop("lateness")))
    for name, share in (("p50", 0.5), ("p99", 0.99), ("p999", 0.999), ("max", 1)):
        bucket = next(i for i, total in enumerate(sums) if total >= share * sums[-1])
        reply[f"late_us_{name}"] = 2**bucket
    return reply
