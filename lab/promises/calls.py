"""Both ends of UDP associations whose every datagram is known. Each end logs what it saw.

    python3 -m lab.promises.calls origin
    python3 -m lab.promises.calls app --user N --seed N

A call sends numbered datagrams to two peers in turn, one by its name and one by its address. Both
echo them. One call lasts as long as it can, and short ones come and go beside it.
"""

import argparse
import asyncio
import json
import math
import os
import random
import signal
import socket
import struct
import sys
import time
from contextlib import suppress
from dataclasses import asdict, dataclass, field

from lab.datagrams import Peer, decode, encode
from lab.network import BLOCKED_NAME
from lab.plan import Options, Plan
from lab.promises import proxy
from lab.promises.streams import PATIENCE_SECONDS, content

PEERS = (BLOCKED_NAME, 8996), (Plan(Options()).origin.ipv4, 8997)
_NAME = struct.Struct("!QI")  # the call, and the datagram's number in it
_GAP_SECONDS = 0.5
_SHORT_SECONDS = (3, 15)


@dataclass
class Call:
    id: int
    start_ns: int
    confirmed_ns: int = 0
    sent: int = 0
    # The number, time and source of each answer. A damaged one has the number -1.
    echoes: list[tuple[int, int, Peer]] = field(default_factory=list)
    end_ns: int = 0
    end: str = "done"  # or "refused", "ended" by the proxy, or "stopped" with the run


def _datagram(call: int, number: int) -> bytes:
    return _NAME.pack(call, number) + content(call, True, number, (call + number * 7919) % 400)


def _identify(data: bytes) -> tuple[int, int]:
    with suppress(struct.error):
        call, number = _NAME.unpack_from(data)
        if data == _datagram(call, number):
            return call, number
    return -1, -1


def _echo(port: int) -> None:
    with socket.socket(socket.AF_INET6, socket.SOCK_DGRAM) as link:
        link.bind(("::", port))
        while True:
            data, peer = link.recvfrom(1 << 16)
            call, number = _identify(data)
            line = json.dumps({"id": call, "number": number, "port": port,
                               "peer": peer[0].removeprefix("::ffff:")})
            os.write(sys.stdout.fileno(), f"{line}\n".encode())
            link.sendto(data, peer)


async def _listen(link: socket.socket, call: Call) -> None:
    while True:
        data, source = decode((await asyncio.get_running_loop().sock_recv(link, 1 << 16))[3:])
        owner, number = _identify(data)
        call.echoes.append((number if owner == call.id else -1, time.time_ns(), source))


async def _talk(control: socket.socket, call: Call, seconds: float, stop: asyncio.Event) -> None:
    relay = await proxy.socks(control, proxy.ASSOCIATE, ("0.0.0.0", 0))
    call.confirmed_ns = time.time_ns()
    with socket.socket(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK) as link:
        listening = asyncio.create_task(_listen(link, call))
        try:
            while call.sent * _GAP_SECONDS < seconds and not stop.is_set():
                head = bytes(3) + encode(PEERS[call.sent % len(PEERS)])
                link.sendto(head + _datagram(call.id, call.sent), relay)
                call.sent += 1
                with suppress(TimeoutError):
                    await asyncio.wait_for(proxy.read_exactly(control, 1), _GAP_SECONDS)
        finally:
            listening.cancel()
            with suppress(asyncio.CancelledError):
                await listening


async def _call(number: int, seconds: float, stop: asyncio.Event) -> None:
    call = Call(number, time.time_ns())
    try:
        with socket.socket(type=socket.SOCK_STREAM | socket.SOCK_NONBLOCK) as control:
            await _talk(control, call, seconds, stop)
    except ConnectionRefusedError:
        call.end = "refused"
    except (EOFError, OSError):
        call.end = "ended"
    except asyncio.CancelledError:
        call.end = "stopped"
    call.end_ns = time.time_ns()
    print(json.dumps(asdict(call)), flush=True)


async def _lane(dice: random.Random, is_short: bool, stop: asyncio.Event) -> None:
    while not stop.is_set():
        seconds = dice.uniform(*_SHORT_SECONDS) if is_short else math.inf
        await _call(dice.getrandbits(53), seconds, stop)
        await asyncio.sleep(_GAP_SECONDS)


async def _main() -> None:
    parser = argparse.ArgumentParser(description="After SIGTERM, open calls are ended.")
    parser.add_argument("end", choices=("origin", "app"))
    for name in ("--user", "--seed"):
        parser.add_argument(name, type=int, default=1)
    arguments = parser.parse_args()
    if arguments.end == "origin":
        await asyncio.gather(*(asyncio.to_thread(_echo, port) for _, port in PEERS))
    stop = asyncio.Event()
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, stop.set)
    work = asyncio.gather(*(
        _lane(random.Random(f"calls {arguments.seed} {arguments.user} {is_short}"), is_short, stop)
        for is_short in (False, True)))
    await stop.wait()
    with suppress(TimeoutError):
        await asyncio.wait_for(work, PATIENCE_SECONDS)


if __name__ == "__main__":
    asyncio.run(_main())
