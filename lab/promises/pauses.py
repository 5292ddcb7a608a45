"""Tells a visit's own long pauses from stalls.

The evidence is the site's recordings: the lab draws each visit again from the listed profile. The
client says only which visit it played, and no relay or tap says anything.
"""

import json
import subprocess
from collections import defaultdict
from typing import Iterable, NamedTuple

from lab import fleet
from lab.labels import Logged
from lab.runtime import BIN, Lab

# A flow may be silent for so much longer than its script: a tap's longest outage.
_SLACK_NS = 13 * 10**9
# Tickets that leave with the handshake, and other cuts of the first records, move an offset.
_SLACK_BYTES = 512


class Script(NamedTuple):
    # After how many of its bytes the server pauses, and for how many nanoseconds.
    pauses: list[tuple[int, int]]
    server_closes_first: bool


class Silence(NamedTuple):
    """The server's, as the checker saw it."""

    since_ns: int
    until_ns: int
    offset: int  # the server's bytes since the handshake
    settled: bool  # neither side waited for an acknowledgement


def scripts(lab: Lab, flows: Iterable[Logged]) -> dict[Logged, Script]:
    by_decoy = defaultdict(list)
    for flow in flows:
        by_decoy[flow.decoy.removesuffix(".example")].append(flow)
    found: dict[Logged, Script] = {}
    for decoy, played in by_decoy.items():
        profile = fleet.fleet_file(lab).with_name(f"{decoy}.profile")
        if profile.exists():
            lines = subprocess.check_output(
                [BIN / "lab-scripts", "pauses", profile], text=True,
                input="".join(f"{flow.profile} {flow.visit}\n" for flow in played)).splitlines()
            found |= {flow: Script(**script) for flow, script in zip(played, map(json.loads, lines))
                      if script}
    return found


def waited_for_idle_timer(silences: list[Silence], script: Script) -> bool:
    """Whether the last silence was as long as the pause before the script's close. The server's
    bare ACKs may have cut it into several."""
    last = silences[-1]
    since = min(each.since_ns for each in silences if each.offset == last.offset)
    return script.server_closes_first and last.until_ns - since >= script.pauses[-1][1] - _SLACK_NS


def first_stall(silences: list[Silence], script: Script, is_relays: bool) -> Silence | None:
    """The first that is no pause of the script. A real decoy's answers need not have the recorded
    sizes, so only a relay's pause must come at the very place."""
    left = [[offset, length + _SLACK_NS] for offset, length in script.pauses]
    for silence in silences:
        length = silence.until_ns - silence.since_ns
        pause = next((each for each in left if length <= each[1] and (
            not is_relays or abs(each[0] - silence.offset) <= _SLACK_BYTES)), None)
        if not (pause and silence.settled):
            return silence
        pause[1] -= length
    return None
