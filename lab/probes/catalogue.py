"""The probes. Each returns the server's reaction in words that can be compared between flows."""

import asyncio
import itertools
from typing import Any, Awaitable, Callable

from lab.pcap import ACK, FIN, PSH, RST, SYN, Segment
from lab.probes import forge
from lab.probes.handshake import HANDSHAKE_PROBES
from lab.probes.puppet import Heard, Puppet, Unsuitable, ends

Probe = Callable[[Puppet], Awaitable[str]]

# Longer than Linux waits between two challenge ACKs, so that the next one is not held back.
_LISTEN_SECONDS = 0.6
_LONGER_THAN_A_ROUND_TRIP = 0.07
_SHORTEST_EVENT = 100
_FULL_SEGMENT = 1200
_BURST = 8
_ALERT = 24
_CHANGE_CIPHER_SPEC = b"\x14\x03\x03\x00\x01\x01"
_MOST_ODD_RECORDS = 24
_WELL_INTO_A_BODY = 40_000
_LONGEST_VISIT_SECONDS = 40
_WATCHED_SEGMENTS = 100
_LONGEST_HOLD = 0.01  # A segment that was sent again comes a round trip late.
# Longer than the timers of nginx and Apache.
SILENCE_SECONDS = 85


def _words(words: list[str]) -> str:
    return ", ".join(word for word, _ in itertools.groupby(words)) or "nothing"


def _control(heard: list[Heard]) -> str:
    """Leaves out what a site may send at any time."""
    words = []
    for each in heard:
        if each.flags & RST:
            words.append("RST")
        elif each.length == 0 and not each.flags & FIN:
            words.append("SACK" if forge.has_sack(each.frame) else "ACK")
        elif each.fresh and each.length < _SHORTEST_EVENT:
            words.append(f"{each.length} bytes")
        if each.flags & FIN:
            words.append("FIN")
    return _words(words)


async def _reaction_and_state(flow: Puppet) -> str:
    """A keep-alive afterwards shows whether the connection has survived."""
    reaction = _control(await flow.listen(_LISTEN_SECONDS))
    flow.say(seq=-1)
    return f"{reaction}; then {_control(await flow.listen(2 * _LONGER_THAN_A_ROUND_TRIP))}"


def _when_quiet(flags: int = ACK, **segment: Any) -> Probe:
    async def probe(flow: Puppet) -> str:
        await flow.cut_off(lambda _: flow.answered())
        await flow.settle()
        flow.say(flags, **segment)
        return await _reaction_and_state(flow)
    return probe


def _record(payload: bytes) -> Probe:
    return _when_quiet(ACK | PSH, payload=payload)


async def _until_closed(flow: Puppet, seconds: float) -> float | None:
    """When the server began its last words, if it closes in time."""
    for waited in range(round(seconds)):
        if any(each.flags & (FIN | RST) for each in await flow.listen(1)):
            return waited + 1
    return None


async def _silence(flow: Puppet, when: Callable[[Segment], bool]) -> str:
    await flow.cut_off(when, _LONGEST_VISIT_SECONDS)
    await flow.settle()
    known = len(flow.heard)
    closed = await _until_closed(flow, SILENCE_SECONDS)
    if closed is None:
        return "still open"
    words = _control([each for each in flow.heard[known:] if each.length or each.flags != ACK])
    return f"{words} after {5 * round(closed / 5)} s"


async def withheld_close(flow: Puppet) -> str:
    return await _silence(flow, lambda segment: flow.answered() and ends(segment))


async def withheld_body(flow: Puppet) -> str:
    return await _silence(flow, lambda segment: flow.server_acked > _WELL_INTO_A_BODY
                          and segment.length > _FULL_SEGMENT and not segment.flags & PSH)


async def many_change_cipher_specs(flow: Puppet) -> str:
    await flow.cut_off(lambda _: flow.answered())
    await flow.settle()
    for count in range(1, _MOST_ODD_RECORDS):
        flow.write(_CHANGE_CIPHER_SPEC)
        heard = await flow.listen(2 * _LONGER_THAN_A_ROUND_TRIP)
        if any(each.flags & (FIN | RST) for each in heard):
            return f"closed at number {count}"
    return "still open"


async def watched(flow: Puppet) -> str:
    """Touches nothing. A hole in the server's stream was made before it came to the censor."""
    await flow.until(lambda: sum(each.length > 0 for each in flow.heard) >= _WATCHED_SEGMENTS)
    data = [each for each in flow.heard if each.length][:_WATCHED_SEGMENTS]
    kinds = set()
    for index, each in enumerate(data):
        earlier = data[:index]
        overtakers = [other for other in earlier if other.start > each.start]
        repeats = any(0 <= each.start - other.start < other.length for other in earlier)
        if overtakers and not repeats:
            kinds.add("loss" if each.at - overtakers[0].at > _LONGEST_HOLD else "reordering")
    return " and ".join(sorted(kinds)) or "in order"


async def _withhold_record(flow: Puppet) -> bytes:
    def is_one_record(segment: Segment) -> bool:
        header = b"\x17\x03\x03" + max(segment.length - 5, 0).to_bytes(2)
        return flow.answered() and segment.length > _ALERT and segment.payload.startswith(header)

    await flow.cut_off(is_one_record)
    await flow.settle()
    return flow.withheld


async def flipped_bit(flow: Puppet) -> str:
    record = await _withhold_record(flow)
    flow.say(ACK | PSH, payload=record[:9] + bytes([record[9] ^ 1]) + record[10:])
    return await _reaction_and_state(flow)


async def record_in_pieces(flow: Puppet) -> str:
    """Legal: the header comes a byte at a time, and the body later."""
    record = await _withhold_record(flow)
    start = flow.server_acked
    for index in range(5):
        flow.say(ACK | PSH, seq=index, payload=record[index:index + 1])
    await flow.listen(_LISTEN_SECONDS)
    flow.say(ACK | PSH, payload=record[5:])
    heard = await flow.listen(_LISTEN_SECONDS)
    closed = any(each.flags & (FIN | RST) for each in heard)
    return "closed" if closed else f"{start + len(record) - flow.server_acked} bytes unacknowledged"


async def _mid_burst(flow: Puppet) -> list[Heard]:
    """Cuts the client off with full segments in flight, and returns those."""
    def in_flight() -> list[Heard]:
        return [each for each in flow.heard if each.fresh and each.start >= flow.client_acked]

    await flow.cut_off(lambda _: sum(each.length > _FULL_SEGMENT for each in in_flight()) >= _BURST)
    await flow.listen(_LONGER_THAN_A_ROUND_TRIP)
    if any(each.length and not each.fresh for each in flow.heard):
        raise Unsuitable
    return in_flight()


def _sent(heard: list[Heard], flight: list[Heard]) -> list[str]:
    def word(each: Heard) -> str:
        if each.length == 0:
            return "window probe" if each.start < flight[-1].start + flight[-1].length else "ACK"
        return "new" if each.fresh else "first again" if each.start == flight[0].start else "again"
    return [word(each) for each in heard]


async def dropped_acks(flow: Puppet) -> str:
    flight = await _mid_burst(flow)
    return ", ".join(_sent(await flow.listen(2.5), flight)[:3])


async def dropped_segment(flow: Puppet) -> str:
    flight = await _mid_burst(flow)
    hole = flight[0].start - flow.server_end
    flow.say(ack=hole, sack=(hole + flight[0].length, 0))
    return _words(_sent(await flow.listen(_LONGER_THAN_A_ROUND_TRIP), flight))


async def delayed_segment(flow: Puppet) -> str:
    flight = await _mid_burst(flow)
    first, second, third = (each.start - flow.server_end for each in flight[:3])
    flow.say(ack=first, sack=(second, third))
    await asyncio.sleep(0.002)
    flow.say(ack=third)
    return _words(_sent(await flow.listen(_LONGER_THAN_A_ROUND_TRIP), flight))


async def zero_window(flow: Puppet) -> str:
    flight = await _mid_burst(flow)
    flow.say(window=0)
    return _words(_sent(await flow.listen(2), flight))


# A server remembers a path's MTU, so each probe names a smaller one. IPv6 allows 1280.
_MTUS = itertools.cycle(range(1490, 1280, -1))


async def smaller_mtu(flow: Puppet) -> str:
    flight = await _mid_burst(flow)
    mtu = next(_MTUS)
    flow.say_too_big(max(flight, key=lambda each: each.length), mtu)
    heard = await flow.listen(_LONGER_THAN_A_ROUND_TRIP)
    sizes = [forge.ip_length(each.frame) for each in heard if each.length]
    return "nothing" if not sizes else "resent to fit" if max(sizes) <= mtu else "too big again"


# Their reactions depend on nothing but the server's kernel.
SEGMENT_PROBES: dict[str, Probe] = {
    "stale ACK": _when_quiet(ack=-2**30),
    "future ACK": _when_quiet(ack=2**20),
    "SYN in the window": _when_quiet(SYN, seq=100),
    "RST in the window": _when_quiet(RST, seq=100),
    "exact RST": _when_quiet(RST),
    "old timestamp": _when_quiet(payload=b"\x17", clock_shift=-100_000),
    "data again": _when_quiet(seq=-10, payload=bytes(10)),
    "data out of order": _when_quiet(seq=1000, payload=bytes(10)),
    "data beyond the window": _when_quiet(seq=2**29, payload=bytes(10)),
    "data in fragments": _when_quiet(seq=1000, payload=bytes(100), fragment_size=64),
    "data without ACK": _when_quiet(PSH, payload=b"\x17"),
}
# These depend on the server's program too.
RECORD_PROBES: dict[str, Probe] = {
    "flipped bit": flipped_bit,
    "record in pieces": record_in_pieces,
    "forged record": _record(b"\x17\x03\x03\x00\x28" + bytes(40)),
    "empty record": _record(b"\x17\x03\x03\x00\x00"),
    "overlong record": _record(b"\x17\x03\x03\x50\x00"),
    "late ChangeCipherSpec": _record(_CHANGE_CIPHER_SPEC),
    "many ChangeCipherSpecs": many_change_cipher_specs,
    "plain alert": _record(b"\x15\x03\x03\x00\x02\x01\x00"),
    "early FIN": _when_quiet(FIN | ACK),
}
# These depend on how much the server had left to send.
BURST_PROBES: dict[str, Probe] = {
    "dropped ACKs": dropped_acks,
    "dropped segment": dropped_segment,
    "delayed segment": delayed_segment,
    "zero window": zero_window,
    "smaller MTU": smaller_mtu,
}
# These depend on the server's timers, and take over a minute.
SILENCE_PROBES: dict[str, Probe] = {
    "withheld close": withheld_close,
    "withheld body": withheld_body,
}
# It shows something only where the path between the taps and the decoy is rough.
PATH_PROBES: dict[str, Probe] = {"watched": watched}
PROBES = (SEGMENT_PROBES | RECORD_PROBES | BURST_PROBES | HANDSHAKE_PROBES | SILENCE_PROBES
          | PATH_PROBES)
