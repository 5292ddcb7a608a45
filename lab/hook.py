"""The carrier's hook in a lab that has a warden: the one that ships, on the east router."""

import json
import os
import re
import signal
import sys
from pathlib import Path
from typing import NamedTuple

from lab.errors import LabError
from lab.plan import EAST
from lab.runtime import ROOT, Lab, run

JOB = "hook"
_PROGRAM = [sys.executable, ROOT / "packaging" / "refract-bird-hook"]
_NEVER = 2**63


class TakenBack(NamedTuple):
    """From when the carrier took a link back until its tap had been recalled."""

    tap: str
    closed_ns: int  # from when the tap has missed flows
    start_ns: int
    end_ns: int


def include_file(lab: Lab) -> Path:
    return lab.dir / "refract.conf"


def socket_file(lab: Lab) -> Path:
    return lab.dir / "hook.sock"


def _settings_file(lab: Lab) -> Path:
    return lab.dir / "hook.toml"


def sessions(lab: Lab, tap: str) -> list[str]:
    return [f"{tap}_4", f"{tap}_6", *[f"{tap}_empty"] * lab.plan.options.untidy]


def prepare(lab: Lab, control: Path) -> None:
    lines = [f'include = "{include_file(lab)}"', f'control = "{control}"',
             f"may_drain = {json.dumps(lab.plan.options.warden == 'drains')}"]
    for tap in (each.name for each in lab.plan.taps):
        lines += [f"[links.{tap}]", f'interface = "{tap}"',
                  f"protocols = {json.dumps(sessions(lab, tap))}",
                  'import_where = "true"', 'export_where = "source = RTS_STATIC"']
    _settings_file(lab).write_text("\n".join(lines) + "\n")
    run([*_PROGRAM, _settings_file(lab), "--write"])


def start(lab: Lab) -> None:
    socket_file(lab).unlink(missing_ok=True)
    lab.spawn(EAST, JOB, ["nice", "-n", -10, *_PROGRAM, _settings_file(lab),
                          "--socket", socket_file(lab)])
    lab.wait_for(EAST, JOB, socket_file(lab).exists)


def send(lab: Lab, how: signal.Signals) -> None:
    if (pid := lab.pid(EAST, JOB)) is None:
        raise LabError("no hook is running")
    os.kill(pid, how)


def take_back(lab: Lab) -> None:
    """The carrier opens every link that is closed."""
    send(lab, signal.SIGUSR1)


def changes(lab: Lab) -> list[tuple[int, str, str]]:
    """When each link was put in which state, by the hook's log."""
    said = lab.log(EAST, JOB).read_text() if lab.plan.wardens else ""
    return [(round(float(when) * 1e9), tap, state) for when, tap, state
            in re.findall(r"^(\S+) (\S+) (open|closed|taken-back)$", said, re.MULTILINE)]


def taken_back(lab: Lab) -> list[TakenBack]:
    history, found = changes(lab), []
    closed: dict[str, int] = {}
    for index, (when, tap, state) in enumerate(history):
        closed.setdefault(tap, when)
        if state == "open":
            del closed[tap]
        elif state == "taken-back":
            end = next((later for later, other, _ in history[index + 1:] if other == tap), _NEVER)
            found.append(TakenBack(tap, closed[tap], when, end))
    return found
