"""One flow through the censor, who can cut its client off and speak in its place."""

import asyncio
from itertools import starmap
from typing import Any, Callable, NamedTuple

from lab.pcap import ACK, FIN, PSH, RST, SYN, Segment
from lab.probes import forge

# The client's Finished and any HTTP/2 preface are shorter than this, and with a request longer.
_PAST_THE_HANDSHAKE = 400
_QUIET_SECONDS = 0.25
_PATIENCE_SECONDS = 5
_MSS = 1400
_LONGEST_STREAM = 8192
# Header and size: sealed, and in the clear from a client that could not open the flight.
_ALERTS = ((b"\x17\x03\x03\x00\x13", 24), (b"\x15\x03\x03\x00\x02", 7))
_FULL_RECORD = b"\x17\x03\x03\x40\x11"
_FULL_RECORD_AND_TWO_BYTES = 16406 + 24


class Heard(NamedTuple):
    """A segment of the server's, with its numbers counted from the two SYNs."""

    start: int
    length: int
    ack: int
    flags: int
    fresh: bool
    frame: bytes
    at: float  # seconds


class Unsuitable(Exception):
    """The flow never came to the state that its probe needs."""


def ends(segment: Segment) -> bool:
    """Whether it holds an alert or a close."""
    alert = any(segment.payload[-size:].startswith(header) for header, size in _ALERTS)
    return alert or bool(segment.flags & (FIN | RST))


class Puppet:
    def __init__(self, syn: Segment, frame: bytes, send: Callable[[bytes], object],
                 open_twin: Callable[[bytes], "Puppet"]) -> None:
        self._syn, self._send, self._open_twin = frame, send, open_twin
        self._client_origin, self._server_origin = syn.seq, 0
        self._hello_end, self._echo = 1, 0
        self._model = b""
        self._acknowledging = False
        self._cut_when: Callable[[Segment], bool] = lambda _: False
        self._cut = asyncio.Event()
        self.client_end = self.server_end = self.client_acked = self.server_acked = 0
        self.heard: list[Heard] = []  # Since the first request reached the server.
        self.withheld = b""  # The payload of the segment at which the client was cut off.
        self.stream = b""  # The client's first bytes.
        self.first_to_end = ""  # "client" or "server", by an alert or a close.
        # What goes on in place of each of the client's frames.
        self.meddle: Callable[[Segment, bytes], list[bytes]] = lambda _, frame: [frame]

    def client_offset(self, segment: Segment) -> int:
        return (segment.seq - self._client_origin) % 2**32

    def _is_left_over(self, end: int) -> bool:
        """A write that is two bytes too long for a record ends in one of an alert's size."""
        def sent(at: int, byte: int) -> bool:
            return any(each.frame[at - each.start - each.length] == byte
                       for each in self.heard if 0 <= at - each.start < each.length)

        return all(starmap(sent, enumerate(_FULL_RECORD, end - _FULL_RECORD_AND_TWO_BYTES)))

    def from_client(self, segment: Segment, frame: bytes) -> list[bytes]:
        """The frames that go on to the server."""
        if not self._cut.is_set() and self._cut_when(segment):
            self.withheld = segment.payload
            self._cut.set()
        if self._cut.is_set():
            return []
        if ends(segment):
            self.first_to_end = self.first_to_end or "client"
        if segment.flags & (SYN | RST) == 0:
            self._model = frame
            self.client_acked = max(self.client_acked, (segment.ack - self._server_origin) % 2**32)
            start = self.client_offset(segment)
            self.client_end = max(self.client_end, start + segment.length + (segment.flags & FIN))
            if start - 1 <= len(self.stream) < _LONGEST_STREAM:
                self.stream += segment.payload[len(self.stream) - (start - 1):]
            # Past every record in the clear, since a retry brings a second hello.
            while len(header := self.stream[self._hello_end - 1:][:5]) == 5 and header[0] != 23:
                self._hello_end += 5 + int.from_bytes(header[3:], "big")
        return self.meddle(segment, frame)

    def from_server(self, segment: Segment, frame: bytes) -> None:
        if segment.flags & SYN:
            self._server_origin = segment.seq
        start = (segment.seq - self._server_origin) % 2**32
        fresh = segment.length > 0 and start + segment.length > self.server_end
        if segment.flags & (FIN | RST) or (
                ends(segment) and not self._is_left_over(start + segment.length)):
            self.first_to_end = self.first_to_end or "server"
        if not segment.flags & RST:
            self._echo = forge.timestamp(frame)
            self.server_acked = (segment.ack - self._client_origin) % 2**32
            self.server_end = max(self.server_end, start + segment.length + (segment.flags & FIN))
        if self.server_acked > self._hello_end + _PAST_THE_HANDSHAKE:
            self.heard.append(
                Heard(start, segment.length, self.server_acked, segment.flags, fresh, frame,
                      segment.time_ns / 1e9))
        if self._acknowledging and (segment.length or segment.flags & FIN):
            self.say()

    def say(self, flags: int = ACK, seq: int = 0, ack: int = 0, fragment_size: int = 0,
            **more: Any) -> None:
        """`seq` and `ack` count from the next byte each way, and so does `sack`."""
        received = self._server_origin + self.server_end
        more["sack"] = tuple(received + edge for edge in more.get("sack", ()))
        frame = forge.segment(self._model, self._client_origin + self.server_acked + seq,
                              received + ack, self._echo, flags, **more)
        for each in reversed(forge.fragments(frame, fragment_size)) if fragment_size else [frame]:
            self._send(each)

    def write(self, payload: bytes) -> None:
        """Sends the next bytes of a connection whose client is cut off."""
        for start in range(0, len(payload), _MSS):
            piece = payload[start:start + _MSS]
            self.say(ACK | PSH, seq=self.client_end - self.server_acked, payload=piece)
            self.client_end += len(piece)

    async def twin(self) -> "Puppet":
        """Opens a connection of the censor's own to the same server, from the client's address."""
        twin = self._open_twin(self._syn)
        await twin._connect()
        return twin

    async def _connect(self) -> None:
        self._cut.set()
        self._send(self._syn)
        await self.until(lambda: self.server_acked > 0)
        self._model, self._acknowledging = self._syn, True
        self.client_end = self.server_end = 1
        self.say()

    async def until(self, ready: Callable[[], bool]) -> None:
        while not ready():
            await asyncio.sleep(0.001)

    def say_too_big(self, refused: Heard, mtu: int) -> None:
        self._send(forge.too_big(self._model, refused.frame, mtu))

    async def listen(self, seconds: float) -> list[Heard]:
        known = len(self.heard)
        await asyncio.sleep(seconds)
        return self.heard[known:]

    async def cut_off(self, when: Callable[[Segment], bool],
                      seconds: float = _PATIENCE_SECONDS) -> None:
        """Drops the first of the client's segments for which `when` holds, and all after it."""
        self._cut_when = when
        try:
            await asyncio.wait_for(self._cut.wait(), seconds)
        except TimeoutError:
            raise Unsuitable from None

    def answered(self) -> bool:
        """Whoever is the flow's voice now stays so."""
        return any(heard.fresh for heard in self.heard)

    async def settle(self) -> None:
        """Acknowledges all that the server sends, from now on, and waits for it to fall quiet."""
        self._acknowledging = True
        self.say()
        while await self.listen(_QUIET_SECONDS):
            pass
        if self.server_acked != self.client_end or any(h.flags & (FIN | RST) for h in self.heard):
            raise Unsuitable

    def hang_up(self) -> None:
        if self._cut.is_set():
            self.say(RST)
