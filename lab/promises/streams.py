"""Both ends of plain TCP streams whose every byte is known. Each end logs what it saw.

    python3 -m lab.promises.streams origin
    python3 -m lab.promises.streams app --user N --seed N --streams N [--varied] [--via N...]

An end closes its direction once it has sent its whole share, and never earlier. So an end of file
before the last byte, or in place of a reset, means that something showed a cut as a clean end.
"""

import argparse
import asyncio
import fcntl
import json
import random
import signal
import socket
import struct
import termios
import time
from contextlib import asynccontextmanager, suppress
from dataclasses import asdict, astuple, dataclass, field, replace
from enum import IntEnum
from typing import AsyncIterator

from lab.network import BLOCKED_NAME, DOMESTIC_NAME
from lab.plan import Options, Plan
from lab.promises import proxy
from lab.promises.proxy import Via

PORT, HTTP_PORT = 8999, 8998
PATIENCE_SECONDS = 60
# How long a relay waits for a client that has vanished: kLongestDesertion in src/wire/absence.hpp.
DESERTION_SECONDS = 920
# How long open streams have to finish once a run is over. After that each is stopped at its next
# byte, which shows that it was not stuck.
GRACE_SECONDS = 20
_PLAN = Plan(Options())
_ORDER = struct.Struct("!QIIdB")
_PROBE_SECONDS = 0.2
_CHUNK = 16384
_TCP_USER_TIMEOUT = 18
_STALL_SECONDS = 5
_PERIOD = 1_000_003
_POOL = random.Random(0).randbytes(_PERIOD) * 2
_overtime = asyncio.Event()
_arguments = argparse.Namespace()


class Way(IntEnum):
    """How a stream is read, and how it ends."""

    UNVARIED = 0  # As the next, in a run that has no other.
    BOTH_AT_ONCE = 1  # Each end sends, half-closes, and reads to the end.
    SLOW_READERS = 2  # The same, but both read nothing for a while, and then in sips.
    ANSWER_AFTER_END = 3  # The origin sends only once it has read to the end.
    APP_LEAVES = 4  # The application reads, sends, and closes at once. The origin closes last.
    APP_RESETS = 5  # It reads to the end, sends, and resets.
    ORIGIN_RESETS = 6
    REQUEST = 7  # A POST of known length. Its answer follows it, and ends with the connection.


@dataclass(frozen=True)
class Order:
    """What a stream carries, and for how long. The application sends this first."""

    id: int
    up: int
    down: int
    seconds: float
    way: int = Way.UNVARIED

    def awaits_upload(self, received: int) -> bool:
        """Nothing is due to an application that has so much, until the origin has all of its."""
        answers_last = self.way in (Way.ANSWER_AFTER_END, Way.ORIGIN_RESETS, Way.REQUEST)
        return received == (0 if answers_last else self.down)

    def patience(self, at_origin: bool) -> float:
        """A proxy may be killed at the end of its application's own pause. The judge then counts
        the origin's wait from the kill."""
        may_pause = self.way not in (Way.UNVARIED, Way.REQUEST)
        return PATIENCE_SECONDS + (GRACE_SECONDS if at_origin and may_pause else 0)


@dataclass
class Record:
    start_ns: int
    id: int = -1
    peer: str = ""
    via: int = Via.SOCKS_NAME
    confirmed_ns: int = 0  # when the proxy reported success, which it does not for `http://`
    code: int = 0  # of its refusal
    expected: int = _ORDER.size
    received: int = 0
    intact: bool = True
    first_byte_ns: int = 0
    last_byte_ns: int = 0
    bytes_ns: list[int] = field(default_factory=list)  # when some came, once a second at most
    # The start and end of each wait of a minute, and the seconds that it might take, if limited.
    long_waits: list[tuple[int, int, float | None]] = field(default_factory=list)
    end_ns: int = 0
    end: str = ""  # "eof", "error", "refused", "timeout", or "stopped" with the run
    due_end: str = "eof"  # "error" if the other end means to reset
    late_reset_ns: int = 0  # at the origin, which goes on watching after a timeout


def content(stream: int, upward: bool, offset: int, size: int) -> bytes:
    start = (stream * 7919 + upward * 500_009 + offset) % _PERIOD
    return _POOL[start:start + size]


async def _send(link: socket.socket, order: Order, upward: bool) -> None:
    total = order.up if upward else order.down
    for offset in range(0, total, _CHUNK):
        chunk = content(order.id, upward, offset, min(_CHUNK, total - offset))
        await asyncio.get_running_loop().sock_sendall(link, chunk)
        await asyncio.sleep(order.seconds * len(chunk) / total)


async def _send_and_end(link: socket.socket, order: Order, upward: bool) -> None:
    await _send(link, order, upward)
    link.shutdown(socket.SHUT_WR)


def _reset_on_close(link: socket.socket) -> None:
    link.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))


async def _send_and_reset(link: socket.socket, order: Order, upward: bool) -> None:
    """A reset discards what is not yet acknowledged, so it waits for that."""
    await _send(link, order, upward)
    while any(fcntl.ioctl(link, termios.TIOCOUTQ, bytes(4))):
        if error := link.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR):
            raise OSError(error, "while sending")
        await asyncio.sleep(0.01)
    _reset_on_close(link)


@asynccontextmanager
async def _waiting(record: Record, patience: float | None) -> AsyncIterator[None]:
    """Only the judge knows when there was an outage, so an end outwaits all that a run has."""
    began = time.time_ns()
    try:
        async with asyncio.timeout(patience and patience + _arguments.outages):
            yield
    finally:
        if time.time_ns() - began >= PATIENCE_SECONDS * 10**9:
            record.long_waits.append((began, time.time_ns(), patience))


async def _receive(link: socket.socket, order: Order, upward: bool, record: Record) -> None:
    async def read(most: int) -> bytes:
        """An application outwaits its upload, so that the judge also sees how that ends."""
        awaits = not upward and order.awaits_upload(record.received)
        async with _waiting(record, None if awaits else order.patience(upward)):
            return await asyncio.get_running_loop().sock_recv(link, most)

    is_slow = order.way == Way.SLOW_READERS
    if is_slow:
        await asyncio.sleep(_STALL_SECONDS)
    while data := await read(_CHUNK if is_slow else 1 << 18):
        record.last_byte_ns = time.time_ns()
        if not record.bytes_ns or record.bytes_ns[-1] + 10**9 < record.last_byte_ns:
            record.bytes_ns.append(record.last_byte_ns)
        record.first_byte_ns = record.first_byte_ns or record.last_byte_ns
        record.intact &= data == content(order.id, upward, record.received, len(data))
        record.received += len(data)
        if _overtime.is_set() and record.received < record.expected:
            raise asyncio.CancelledError
        knows_length = order.way == (Way.REQUEST if upward else Way.APP_LEAVES)
        if knows_length and record.received >= record.expected:
            return
        if is_slow:
            await asyncio.sleep(0.05)


async def _send_while_reading(link: socket.socket, order: Order, upward: bool,
                              record: Record) -> None:
    """Linux reports a reset once, to whichever call comes first, so both must end well."""
    send = _send if order.way == Way.APP_LEAVES else _send_and_end
    sending = asyncio.create_task(send(link, order, upward))
    try:
        await _receive(link, order, not upward, record)
        await asyncio.sleep(0)  # lets a send that has just failed say so
        if record.received >= record.expected or sending.done():
            async with _waiting(record, order.patience(not upward) + order.seconds):
                await sending
    finally:
        sending.cancel()
        await asyncio.gather(sending, return_exceptions=True)


async def _answer(link: socket.socket, order: Order, upward: bool) -> None:
    length = b"Content-Length: %d\r\n" % order.down if order.id % 2 else b""
    await asyncio.get_running_loop().sock_sendall(link, b"HTTP/1.1 200 OK\r\n%b\r\n" % length)
    await _send_and_end(link, order, upward)


async def _request(link: socket.socket, order: Order, record: Record) -> None:
    """The proxy may refuse at any time. A reset is told to the sender or to the reader."""
    sending = asyncio.create_task(_send(link, order, True))
    try:
        with suppress(EOFError):
            async with _waiting(record, None):
                await proxy.expect_success(link)
            await _receive(link, order, False, record)
        await asyncio.sleep(0)
        if sending.done():
            await sending
    finally:
        sending.cancel()
        await asyncio.gather(sending, return_exceptions=True)


async def _exchange(link: socket.socket, order: Order, upward: bool, record: Record) -> None:
    record.id, record.expected = order.id, order.down if upward else order.up
    if order.way == (Way.ORIGIN_RESETS if upward else Way.APP_RESETS):
        record.due_end = "error"
    after_reading = ({Way.APP_LEAVES: _send, Way.APP_RESETS: _send_and_reset} if upward else
                     {Way.ANSWER_AFTER_END: _send_and_end, Way.ORIGIN_RESETS: _send_and_reset,
                      Way.REQUEST: _answer})
    if send := after_reading.get(Way(order.way)):
        await _receive(link, order, not upward, record)
        if record.received == record.expected:
            async with _waiting(record, order.patience(not upward) + order.seconds):
                await send(link, order, upward)
    elif order.way == Way.REQUEST:
        await _request(link, order, record)
    else:
        await _send_while_reading(link, order, upward, record)


async def _await_reset(link: socket.socket) -> int:
    """When it came, or 0 if the run ended first."""
    with suppress(asyncio.CancelledError):
        while not link.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR):
            await asyncio.sleep(0.5)
        return time.time_ns()
    return 0


@asynccontextmanager
async def _logged(link: socket.socket, at_origin: bool = False) -> AsyncIterator[Record]:
    """Closes the socket after the block, with a reset unless all went well."""
    record = Record(time.time_ns())
    try:
        yield record
        record.end = "eof"
    except EOFError:
        record.end = "eof"
    except ConnectionRefusedError as error:
        record.end, record.code = "refused", getattr(error, "code", 0)
    except TimeoutError as error:
        record.end = "error" if error.errno else "timeout"  # the kernel's is an error
    except asyncio.CancelledError:
        record.end = "stopped"
    except OSError:
        record.end = "error"
    record.end_ns = time.time_ns()
    if at_origin and record.end == "timeout":
        record.late_reset_ns = await _await_reset(link)
    if record.end != "eof" or record.received != record.expected:
        _reset_on_close(link)
    link.close()
    print(json.dumps(asdict(record)), flush=True)


async def _serve(link: socket.socket, peer: str) -> None:
    # A relay that lost power says nothing until it is asked.
    link.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    link.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 2)
    link.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 2)
    link.setsockopt(socket.IPPROTO_TCP, _TCP_USER_TIMEOUT, 1000 * _arguments.give_up)
    async with _logged(link, at_origin=True) as record:
        record.peer = peer.removeprefix("::ffff:")
        async with _waiting(record, PATIENCE_SECONDS):
            if link.getsockname()[1] == HTTP_PORT:
                await proxy.read_head(link)
            order = Order(*_ORDER.unpack(await proxy.read_exactly(link, _ORDER.size)))
        await _exchange(link, order, False, record)


async def _origin(stop: asyncio.Event) -> None:
    async def accept(port: int, group: asyncio.TaskGroup) -> None:
        with socket.create_server(("::", port), family=socket.AF_INET6, dualstack_ipv6=True,
                                  backlog=4096) as listener:
            listener.setblocking(False)
            while True:
                link, peer = await asyncio.get_running_loop().sock_accept(listener)
                group.create_task(_serve(link, peer[0]))

    async with asyncio.TaskGroup() as group:
        accepting = [group.create_task(accept(port, group)) for port in (HTTP_PORT, PORT)]
        await stop.wait()
        for task in accepting:
            task.cancel()


async def _through_proxy(link: socket.socket, order: Order, via: Via) -> None:
    name, address = ((DOMESTIC_NAME, _arguments.domestic) if via in proxy.DIRECT
                     else (BLOCKED_NAME, _PLAN.origin.ipv4))
    entrance = proxy.port_for(via)
    if via in proxy.PLAIN:
        await proxy.reach(link, f"POST http://{name}:{HTTP_PORT}/ HTTP/1.1\r\n"
                                f"Host: {name}:{HTTP_PORT}\r\n"
                                f"Content-Length: {_ORDER.size + order.up}\r\n\r\n".encode(),
                          entrance)
    elif via == Via.HTTP_CONNECT:
        await proxy.reach(link, f"CONNECT {name}:{PORT} HTTP/1.1\r\n\r\n".encode())
        await proxy.expect_success(link)
    else:
        host = address if via in proxy.BY_ADDRESS else name
        await proxy.socks(link, proxy.CONNECT, (host, PORT), entrance)


async def _call(order: Order) -> None:
    via = Via(random.Random(order.id).choice(_arguments.via))
    order = replace(order, way=Way.REQUEST) if via in proxy.PLAIN else order
    link = socket.socket()
    link.setblocking(False)
    async with _logged(link) as record:
        record.id, record.via = order.id, via
        async with _waiting(record, PATIENCE_SECONDS):
            await _through_proxy(link, order, via)
        record.confirmed_ns = 0 if via in proxy.PLAIN else time.time_ns()
        await asyncio.get_running_loop().sock_sendall(link, _ORDER.pack(*astuple(order)))
        await _exchange(link, order, True, record)


def _draw(dice: random.Random) -> Order:
    """Mostly short exchanges, and a few slow ones that outlive many flows."""
    def size(median: int) -> int:
        return 1 + min(int(median * dice.lognormvariate(0, 1.5)), 100 * median)

    seconds = dice.uniform(2, 15) if dice.random() < 0.15 else 0
    return Order(dice.getrandbits(53), size(5_000), size(30_000), seconds)


def _vary(order: Order, dice: random.Random) -> Order:
    way = dice.choice(list(Way)[Way.BOTH_AT_ONCE:Way.REQUEST])
    # More than a stream's first credit, so that the stall reaches the sender.
    more = 400_000 if way == Way.SLOW_READERS else 0
    return replace(order, way=way, up=order.up + more // 4, down=order.down + more)


async def _app(stop: asyncio.Event) -> None:
    async def one_after_another(lane: int) -> None:
        dice = random.Random(f"{_arguments.seed} {_arguments.user} {lane}")
        while not stop.is_set():
            order = _draw(dice)
            await _call(_vary(order, dice) if _arguments.varied else order)
            await asyncio.sleep(dice.uniform(0.05, 0.5))

    async with asyncio.TaskGroup() as group:
        for lane in range(_arguments.streams):
            group.create_task(one_after_another(lane))
        # Tiny streams that wait for no other, to show how soon a new one works after a crash.
        dice = random.Random(f"{_arguments.seed} {_arguments.user}")
        while not stop.is_set():
            group.create_task(_call(Order(dice.getrandbits(53), 1, 1, 0)))
            await asyncio.sleep(_PROBE_SECONDS)


async def _main() -> None:
    parser = argparse.ArgumentParser(description="After SIGTERM, open streams are finished.")
    parser.add_argument("end", choices=("origin", "app"))
    for name in ("--user", "--seed", "--streams"):
        parser.add_argument(name, type=int, default=1)
    parser.add_argument("--varied", action="store_true", help="each way to read and to end")
    parser.add_argument("--via", type=int, nargs="+", default=[Via.SOCKS_NAME],
                        help="the ways to ask the proxy, as proxy.Via numbers them")
    parser.add_argument("--domestic", help="the address of the direct site")
    parser.add_argument("--outages", type=float, default=0, help="the run's, in seconds")
    parser.add_argument("--give-up", type=int, default=0, metavar="SECONDS",
                        help="when the origin's TCP drops a peer that acknowledges nothing")
    parser.parse_args(namespace=_arguments)
    stop = asyncio.Event()
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, stop.set)
    work = asyncio.create_task(_app(stop) if _arguments.end == "app" else _origin(stop))
    await stop.wait()
    asyncio.get_running_loop().call_later(GRACE_SECONDS, _overtime.set)
    with suppress(TimeoutError):
        await asyncio.wait_for(work, GRACE_SECONDS + PATIENCE_SECONDS)


if __name__ == "__main__":
    asyncio.run(_main())
