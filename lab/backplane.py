"""Handoffs as seen on the taps' backplane ports, read with no product code.

See docs/reference/backplane.md.
"""

import struct
from collections import Counter
from contextlib import contextmanager
from dataclasses import dataclass, field
from enum import IntEnum
from functools import lru_cache
from heapq import merge
from ipaddress import IPv6Address
from pathlib import Path
from typing import Iterable, Iterator, NamedTuple

from lab.capture import Recorder
from lab.errors import LabError
from lab.pcap import FlowKey, Segment, frames, parse_segment
from lab.plan import Plan
from lab.runtime import Lab, in_parallel
from lab.wiring import BACKPLANE

KIND_OFFSET = 43  # in the frame
_BODY = 90
_CLIENTS_LAST_BYTE = _BODY - 34 + 15  # of its address, in a datagram that names a flow
# Addresses that end in this or more are a crowd's, whose flows are too many to record.
CROWDS_LAST_BYTE = 22
_PEERS = struct.Struct("<HxxHxx")
_FLOW_ID = struct.Struct("<16sH16sHI")
_CLAIM_REPLY = struct.Struct("<BxHxxxxI")
# The first of the client's encrypted records that is this long holds the offer.
_SHORTEST_OFFER = 125


class Kind(IntEnum):
    FROM_CLIENT = 1
    DIVERTED = 3
    EMIT = 6
    STRAGGLER = 9
    PING = 16
    PONG = 17
    WATCH = 18
    WATCH_REPLY = 19
    CLAIM = 20
    CLAIM_REPLY = 21
    OWN = 22
    RELEASE = 24
    TAGGED = 32
    ORPHAN = 33
    COLLECT = 48
    COLLECTED = 49
    MEASURE = 50
    MEASURED = 51


# These carry the packets of flows that a relay has taken over. All others are control traffic.
FLOWS_OWN = (Kind.EMIT, Kind.DIVERTED, Kind.COLLECT, Kind.COLLECTED)
# All that the judges of the promises read.
JUDGED = (Kind.TAGGED, Kind.CLAIM_REPLY, Kind.OWN, Kind.STRAGGLER)


class Step(NamedTuple):
    """A message, when it left its tap or reached it."""

    time_ns: int
    sender: str
    receiver: str


@dataclass
class Handoff:
    flow: FlowKey
    client_isn: int
    steps: dict[Kind, Step] = field(default_factory=dict)  # the first of each kind
    owners: dict[int, Step] = field(default_factory=dict)  # the gate's yes to each epoch
    handoff_seq: int = 0
    mirrored: list[Segment] = field(default_factory=list)
    stragglers: list[Step] = field(default_factory=list)

    def offer_passed(self) -> int | None:
        """When the last byte of the offer's record had passed the up tap."""
        stream, pieces, start = b"", {}, None
        for segment in self.mirrored:
            if start is None and segment.payload[:3] == b"\x14\x03\x03":
                start = segment.seq
            pieces[segment.seq] = segment.payload
            while start is not None and (piece := pieces.get((start + len(stream)) % 2**32)):
                stream += piece
            if _holds_offer(stream):
                return segment.time_ns
        return None


def _holds_offer(stream: bytes) -> bool:
    at = 0
    while at + 5 <= len(stream):
        size = int.from_bytes(stream[at + 3:at + 5], "big")
        if stream[at] == 0x17 and size >= _SHORTEST_OFFER:
            return at + 5 + size <= len(stream)
        at += 5 + size
    return False


@contextmanager
def recording(lab: Lab, folder: Path, kinds: Iterable[Kind],
              snaplen: int = 2048, timing: bool = False) -> Iterator[None]:
    """No kinds means all. `timing` records the relays' ports too, and slows no sender."""
    only = " or ".join(f"udp[9] = {kind}" for kind in kinds) or "udp"
    here = lab.plan.options.here
    if here:
        only = f"({only}) and udp[{_CLIENTS_LAST_BYTE}] < {CROWDS_LAST_BYTE}"
    # A machine that loses power loses the end of its record, so then both ends keep one.
    nodes = ([node for node in lab.plan.nodes if node.name in here] if here else
             lab.plan.nodes if timing else lab.plan.taps)
    recorders = in_parallel(
        lambda node: Recorder(lab, BACKPLANE, folder / f"{node.name}.backplane.pcap", snaplen,
                              node.name, only, buffer_mb=64, gentle=timing),
        nodes,
    )
    try:
        yield
    finally:
        missed = sum(in_parallel(Recorder.stop, recorders))
    if missed:
        raise LabError(f"the record of the backplane missed {missed} datagrams")


@lru_cache(maxsize=4096)
def _address(packed: bytes) -> str:
    address = IPv6Address(packed)
    return str(address.ipv4_mapped or address)


def _frames(path: Path) -> Iterator[tuple[int, bytes]]:
    with path.open("rb") as stream:
        yield from frames(stream)


def volumes(folder: Path) -> tuple[Counter[int], Counter[int]]:
    """The IP packets of each kind in a record, and their bytes."""
    packets, sizes = Counter[int](), Counter[int]()
    for path in folder.glob("*.backplane.pcap"):
        for _, frame in _frames(path):
            packets[frame[KIND_OFFSET]] += 1
            sizes[frame[KIND_OFFSET]] += int.from_bytes(frame[16:18], "big")
    return packets, sizes


def datagrams(plan: Plan, captures: Iterable[Path]) -> Iterator[tuple[Step, int, bytes]]:
    """In order of time, each with its kind and body."""
    names = dict(enumerate((host.name for host in plan.nodes), 1))
    for time_ns, frame in merge(*map(_frames, captures)):
        sender, receiver = _PEERS.unpack_from(frame, KIND_OFFSET + 7)
        yield Step(time_ns, names[sender], names[receiver]), frame[KIND_OFFSET], frame[_BODY:]


def carried(time_ns: int, body: bytes) -> Segment | None:
    ethertype = b"\x08\x00" if body[0] >> 4 == 4 else b"\x86\xdd"
    return parse_segment(time_ns, bytes(12) + ethertype + body)


def named(body: bytes) -> tuple[FlowKey, int, bytes]:
    """The flow that a message is about, its client's initial sequence number, and the rest."""
    client, client_port, decoy, decoy_port, isn = _FLOW_ID.unpack_from(body)
    flow = FlowKey(_address(client), client_port, _address(decoy), decoy_port)
    return flow, isn, body[_FLOW_ID.size:]


def read(plan: Plan, folder: Path) -> list[Handoff]:
    return read_files(plan, folder.glob("*.backplane.pcap"))


def read_files(plan: Plan, captures: Iterable[Path]) -> list[Handoff]:
    handoffs: dict[tuple[FlowKey, int], Handoff] = {}
    latest: dict[FlowKey, Handoff] = {}
    for step, number, body in datagrams(plan, captures):
        kind = Kind(number)
        if kind in (Kind.FROM_CLIENT, Kind.EMIT, Kind.STRAGGLER):
            segment = carried(step.time_ns, body)
            if segment and (handoff := latest.get(segment.flow)):
                handoff.steps.setdefault(kind, step)
                if kind == Kind.FROM_CLIENT and segment.payload and not handoff.owners:
                    handoff.mirrored.append(segment)
                elif kind == Kind.STRAGGLER:
                    handoff.stragglers.append(step)
            continue
        flow, isn, rest = named(body)
        handoff = latest[flow] = handoffs.setdefault((flow, isn), Handoff(flow, isn))
        handoff.steps.setdefault(kind, step)
        if kind == Kind.CLAIM_REPLY:
            status, epoch, next_seq = _CLAIM_REPLY.unpack_from(rest)
            if status == 0 and epoch not in handoff.owners:
                handoff.owners[epoch] = step
                handoff.handoff_seq = next_seq if epoch == 1 else handoff.handoff_seq
    return list(handoffs.values())
