"""Carries one client's packets across the censor, and probes each of its flows once.

Usage, on the censor's host: middlebox CLIENT_INTERFACE CLIENT_ADDRESS PROBE...
It prints one JSON line for each probe. The kernel must not forward that client meanwhile.
After SIGUSR1 it finishes the probes that it has begun, and ends.
"""

import asyncio
import json
import random
import signal
import socket
import sys
import time
from contextlib import suppress
from ipaddress import ip_address

from lab.network import UPLINK
from lab.pcap import ACK, SYN, FlowKey, Segment, parse_segment
from lab.probes import forge
from lab.probes.catalogue import PROBES, SILENCE_PROBES, SILENCE_SECONDS
from lab.probes.puppet import Puppet, Unsuitable

_ETH_P_ALL = 3
_SO_RCVBUFFORCE = 33
_ADDRESSES_END = 54
_LONGEST_PROBE_SECONDS = 12


def _open(interface: str) -> socket.socket:
    port = socket.socket(socket.AF_PACKET, socket.SOCK_RAW | socket.SOCK_NONBLOCK)
    port.setsockopt(socket.SOL_SOCKET, _SO_RCVBUFFORCE, 2**24)
    port.bind((interface, _ETH_P_ALL))
    return port


class Middlebox:
    def __init__(self, interface: str, client: str, probes: list[str]) -> None:
        self._inside, self._outside = _open(interface), _open(UPLINK)
        self._client, self._probes = client, probes
        self._address = ip_address(client).packed
        self._flows: dict[FlowKey, Puppet] = {}
        self._tasks = asyncio.TaskGroup()

    async def run(self) -> None:
        enough = asyncio.Event()
        asyncio.get_running_loop().add_signal_handler(signal.SIGUSR1, enough.set)
        async with self._tasks:
            asyncio.get_running_loop().add_reader(self._inside, self._carry, self._inside)
            asyncio.get_running_loop().add_reader(self._outside, self._catch_up)
            print("{}", flush=True)
            await enough.wait()
            self._probes = []

    def _catch_up(self) -> None:
        """No probe may time out while its server's answer waits here."""
        with suppress(BlockingIOError):
            while True:
                self._carry(self._outside)

    def _carry(self, port: socket.socket) -> None:
        frame, (_, _, kind, *_) = port.recvfrom(2048)
        # The uplink has every client's frames, and to parse them all takes too long.
        if kind == socket.PACKET_OUTGOING or self._address not in frame[:_ADDRESSES_END]:
            return
        segment = parse_segment(time.time_ns(), frame)
        if not segment or segment.flow.client_ip != self._client:
            return
        flow = self._flows.get(segment.flow)
        if port is self._outside:
            self._inside.send(frame)
            if flow:
                flow.from_server(segment, frame)
            return
        for each in flow.from_client(segment, frame) if flow else [frame]:
            self._outside.send(each)
        if flow is None and segment.flags & (SYN | ACK) == SYN and self._probes:
            self._adopt(frame)
            self._tasks.create_task(self._probe(segment, random.choice(self._probes)))

    def _adopt(self, frame: bytes) -> Puppet:
        syn = parse_segment(0, frame)
        assert syn
        self._flows[syn.flow] = Puppet(syn, frame, self._outside.send,
                                       lambda model: self._adopt(forge.from_other_port(model)))
        return self._flows[syn.flow]

    async def _probe(self, syn: Segment, name: str) -> None:
        flow = self._flows[syn.flow]
        seconds = _LONGEST_PROBE_SECONDS + (name in SILENCE_PROBES) * (SILENCE_SECONDS + 30)
        with suppress(Unsuitable, TimeoutError):
            reaction = await asyncio.wait_for(PROBES[name](flow), seconds)
            print(json.dumps({"flow": syn.flow, "probe": name, "reaction": reaction}), flush=True)
        flow.hang_up()
        del self._flows[syn.flow]


if __name__ == "__main__":
    asyncio.run(Middlebox(sys.argv[1], sys.argv[2], sys.argv[3:]).run())
