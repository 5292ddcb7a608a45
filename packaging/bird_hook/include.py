"""The file that BIRD's configuration includes. It is also all that the hook keeps on disk.

A link's filters never change. They look into a small ROA table, the only changing thing that a
filter can read, where static protocols serve as switches. So the hook closes a link with
`disable` and `reload`. It never sends `configure`, which would undo what the carrier has done by
hand to any other protocol. The file gives each switch the position that it must start in.
"""

import os
import re
import tempfile
from dataclasses import dataclass, field
from pathlib import Path

from bird_hook import Refusal
from bird_hook.settings import Link

OPEN, CLOSED, TAKEN_BACK = "open", "closed", "taken-back"
UNSEEN = "the hook has yet to see the link work"
# Each switch adds a ROA with its own number for an AS.
SWITCHES = {"open": 1, "drain": 2, "ask4": 4, "ask6": 6}
# By family, the switch that makes a closed link show the routes that it would bring.
ASKING = {"ipv4": "ask4", "ipv6": "ask6"}
# RFC 8326: this router prefers any other way, and so does a neighbour that honours the community.
_GRACEFUL_SHUTDOWN = "bgp_community.add((65535, 0)); bgp_local_pref = 0;"
# BIRD counts such a route as imported. It leads nowhere, yields to any other, and is not passed on.
_ONLY_SHOWN = "dest = RTD_UNREACHABLE; preference = 1; bgp_community.add((65535, 65282));"


@dataclass
class Record:
    state: str = OPEN
    is_by_hand: bool = False
    # Why the link would not stay closed. A dead link shows none, so it has to be kept.
    hazard: str = UNSEEN


@dataclass
class Memory:
    links: dict[str, Record]
    # In which a link has ever brought routes.
    families: set[str] = field(default_factory=set)


def is_on(link: Link, switch: str) -> str:
    """In BIRD's language."""
    return f"roa_check({link.symbol('state')}, 0.0.0.0/32, {SWITCHES[switch]}) = ROA_VALID"


def _link_text(link: Link, record: Record) -> str:
    table = link.symbol("state")
    lines = [f"# link {link.tap} {record.state}", *[f"# by-hand {link.tap}"] * record.is_by_hand,
             f"# hazard {link.tap} {record.hazard or 'none'}", f"roa4 table {table};"]
    for switch, number in SWITCHES.items():
        is_off = switch != "open" or record.state == CLOSED
        lines.append(f"protocol static {link.symbol(switch)} {{{' disabled;' * is_off}"
                     f" roa4 {{ table {table}; }}; route 0.0.0.0/32 max 32 as {number}; }}")
    is_closed = f"!({is_on(link, 'open')})"
    is_unasked = "".join(f"\n    && !(net.type = NET_IP{n} && {is_on(link, f'ask{n}')})"
                         for n in (4, 6))
    for way, condition in (("import", link.import_where), ("export", link.export_where)):
        is_import = way == "import"
        lines += [f"filter {link.symbol(way)} {{",
                  f"  if {is_closed}{is_unasked * is_import} then reject;",
                  f"  if !({condition}) then reject;",
                  *[f"  if {is_closed} then {{ {_ONLY_SHOWN} }}"] * is_import,
                  f"  if {is_on(link, 'drain')} then {{ {_GRACEFUL_SHUTDOWN} }}",
                  "  accept;", "}"]
    return "\n".join(lines) + "\n"


def text_of(links: list[Link], memory: Memory) -> str:
    return "\n".join(["# refract-bird-hook rewrites this file. Do not edit it.\n"
                      f"{' '.join(['# families', *sorted(memory.families)])}\n",
                      *(_link_text(link, memory.links[link.tap]) for link in links)])


def memory_in(text: str, links: list[Link]) -> Memory:
    def note(title: str) -> str | None:
        found = re.search(f"^# {re.escape(title)}(?: (.*))?$", text, re.MULTILINE)
        return (found[1] or "") if found else None

    memory = Memory({}, set((note("families") or "").split()))
    for link in links:
        state = note(f"link {link.tap}")
        record = Record(state if state in (CLOSED, TAKEN_BACK) else OPEN,
                        note(f"by-hand {link.tap}") is not None)
        hazard = note(f"hazard {link.tap}") or ("none" if state == CLOSED else UNSEEN)
        record.hazard = "" if hazard == "none" else hazard
        memory.links[link.tap] = record
        # Which families a closed link is needed for is then not known.
        if state == CLOSED and note("families") is None:
            memory.families = {"ipv4", "ipv6"}
    return memory


def read(path: Path) -> str:
    try:
        return path.read_text("utf-8", errors="replace")
    except FileNotFoundError:
        return ""
    except OSError as error:
        raise Refusal(f"cannot read {path}: {error.strerror}") from None


def obstacle_to_writing(path: Path) -> str:
    """It tries a nameless copy, which is gone before it would reach the disk."""
    try:
        with tempfile.TemporaryFile(dir=path.parent) as trial:
            trial.write(path.read_bytes())
    except OSError as error:
        return f"cannot write {path}: {error.strerror}"
    return ""


def write(path: Path, text: str) -> None:
    """So that BIRD finds it whole after a power cut."""
    draft = path.with_name(f".{path.name}.new")
    try:
        with draft.open("w", encoding="utf-8") as file:
            file.write(text)
            file.flush()
            os.fchmod(file.fileno(), 0o644)
            os.fsync(file.fileno())
        draft.replace(path)
        folder = os.open(path.parent, os.O_RDONLY)
        os.fsync(folder)
        os.close(folder)
    except OSError as error:
        raise Refusal(f"cannot write {path}: {error.strerror}") from None
