"""One user at every limit of a tunnel, on a relay with long lists and ten times the limits."""

import asyncio
import json
import resource
import socket
import struct
import time
from collections import Counter
from contextlib import ExitStack, closing, suppress
from ipaddress import IPv4Address

from lab import fleet, session, station
from lab.datagrams import Plain, Proxied, encode
from lab.plan import Options
from lab.runtime import wait_until

ECHO, DEAF, FLOOD, DNS = 8000, 8001, 8002, 8053
DEAD = [IPv4Address("198.19.5.100") + number for number in range(6)]
ASSOCIATIONS, STREAMS = 64, 2560
SHAPE = Options(taps=1, relays=1, clients=3, relay_settings=(
    "max_flows = 800000", "max_tunnels = 200000", "max_megabytes = 81920"))


def enlarge(lab):
    def hosts(first, count):
        return [str(IPv4Address(first) + 2 * number) for number in range(count)]

    relay, path, origin = lab.plan.relays[0], fleet.fleet_file(lab), lab.plan.origin.ipv4
    lab.output(relay, ["nft", "table ip down { chain out { type filter hook output priority 0;"
                              " ip daddr 198.19.5.96/28 drop; }; }"])
    allowed = json.dumps(["198.19.5.96/28", *hosts("10.1.0.0", 10_000)])
    draft = path.with_suffix(".new")
    draft.write_text(path.read_text().replace("allow = [", f"""
        deny = {json.dumps(hosts("11.0.0.0", 100_000))}
        closed_ports = {list(range(20_000, 21_000))}
        allow = {allowed[:-1]}, """.replace(", ", ",\n"))
        .replace(f'"{origin}:53"', ", ".join([f'"{origin}:{DNS}"'] * 20)) + """
        [limits]
        streams_per_tunnel = 25600
        kilobytes_per_tunnel = 163840
        kilobits_per_second_per_tunnel = 10000000
        new_tunnels_per_minute_per_source = 6000
        """)
    draft.rename(path)
    wait_until(lambda: "applied" in lab.log(relay, station.JOB).read_text(), "the reload")


class NameServer(asyncio.DatagramProtocol):
    """Gives dead addresses for every name, but ignores those that start with "lame"."""

    def connection_made(self, transport):
        self.transport = transport

    def datagram_received(self, query, source):
        end = query.index(0, 12) + 5
        found = DEAD if query[end - 3] == 1 else []
        records = [struct.pack(">HHHIH4s", 0xc00c, 1, 1, 60, 4, each.packed) for each in found]
        if not query[13:].startswith(b"lame"):
            self.transport.sendto(query[:2] + struct.pack(">HHHI", 0x8180, 1, len(found), 0)
                                  + query[12:end] + b"".join(records), source)


async def echo(reader, writer):
    with suppress(OSError), closing(writer):
        while data := await reader.read(1 << 16):
            writer.write(data)


async def flood(_, writer):
    with suppress(OSError), closing(writer):
        while True:
            writer.write(bytes(1 << 16))
            await writer.drain()


async def connect(lab, client, peer, stack):
    """The proxy's code, and the socket, which closes with `stack`."""
    loop = asyncio.get_running_loop()
    with lab.inside(client):
        link = stack.enter_context(socket.socket())
    link.setblocking(False)
    await loop.sock_connect(link, ("127.0.0.1", station.PROXY_PORT))
    await loop.sock_sendall(link, b"\5\1\0\5\1\0" + encode(peer))
    return (await read(link, 12))[3], link


async def read(link, size):
    data = b""
    while len(data) < size:
        if not (more := await asyncio.get_running_loop().sock_recv(link, size - len(data))):
            raise ConnectionError("the stream has ended")
        data += more
    return data


async def chat(link, goes_on):
    number = 0
    while goes_on():
        line = b"%39d\n" % (number := number + 1)
        link.sendall(line)
        assert await read(link, len(line)) == line
        await asyncio.sleep(0.5)
    return number


async def greedy_stream(lab, number, codes):
    """One in 16 downloads and one uploads, with no reader. The others dial in vain."""
    origin = lab.plan.origin.ipv4
    peer = {0: (origin, FLOOD), 1: (origin, DEAF)}.get(
        number % 16, (f"{('lame', 'down')[number % 2]}{number}.example", 443))
    while True:
        with suppress(OSError), ExitStack() as stack:
            code, link = await connect(lab, "client0", peer, stack)
            codes[code] += 1
            while code == 0:
                if peer[1] == DEAF:
                    await asyncio.get_running_loop().sock_sendall(link, bytes(1 << 16))
                await asyncio.sleep(1)
        await asyncio.sleep(1)


async def greedy_calls(lab, calls, peer):
    """Each goes round 32 names and 256 peers, and one peer floods them all."""
    ports = set()
    peer.socket.setblocking(False)
    for turn in range(1 << 30):
        call, lap = calls[turn % len(calls)], turn // len(calls)
        call.send(b"?", (lab.plan.origin.ipv4, peer.port))
        call.send(b"?", (f"lame{call.port}-{lap % 32}.example", 9))
        for port in range(8 * lap, 8 * lap + 8):
            call.send(b"?", (lab.plan.origin.ipv4, 8100 + port % 255))
        with suppress(BlockingIOError):
            ports.add(peer.receive()[1])
        with suppress(BlockingIOError):
            for port in ports if turn % 4 == 0 else ():
                peer.send(bytes(1000), port)
        await asyncio.sleep(0.005)


async def trial(lab, seconds, stack):
    loop, origin, relay = asyncio.get_running_loop(), lab.plan.origin.ipv4, lab.plan.relays[0]
    with lab.inside("origin"):
        servers = {port: stack.enter_context(socket.create_server((origin, port), backlog=4096))
                   for port in (ECHO, DEAF, FLOOD)}
        names = socket.socket(type=socket.SOCK_DGRAM)
    names.bind((origin, DNS))
    stack.callback((await loop.create_datagram_endpoint(NameServer, sock=names))[0].close)
    for port, serve in ((ECHO, echo), (FLOOD, flood)):
        stack.callback((await asyncio.start_server(serve, sock=servers[port])).close)
    chats = [(await connect(lab, client, (origin, ECHO), stack))[1]
             for client in ("client1", "client2")]
    calls = await asyncio.gather(*(asyncio.to_thread(Proxied, lab, "client0")
                                   for _ in range(ASSOCIATIONS)))
    for each in (*calls, peer := Plain(lab, "origin")):
        stack.callback(each.close)

    codes, end = Counter(), float("inf")
    talk = asyncio.gather(*(chat(link, lambda: time.monotonic() < end) for link in chats))
    greed = [asyncio.create_task(greedy_stream(lab, number, codes)) for number in range(STREAMS)]
    while station.metrics(lab, relay).get("refract_relay_streams", 0) < STREAMS / 4:
        await asyncio.sleep(0.5)
    greed.append(asyncio.create_task(greedy_calls(lab, calls, peer)))
    end = time.monotonic() + seconds
    lines = await talk
    assert all([task.cancel() for task in greed]), "a part of the load had ended"
    return lines, codes, station.metrics(lab, relay)


def run(seconds, shape=SHAPE):
    """The lines of each chat, the codes that the greedy user got, and the relay's metrics."""
    async def bounded(lab):
        with ExitStack() as stack:
            return await asyncio.wait_for(trial(lab, seconds, stack), seconds + 900)

    resource.setrlimit(resource.RLIMIT_NOFILE, resource.getrlimit(resource.RLIMIT_NOFILE)[1:] * 2)
    with session.running("greedy", shape) as lab:
        enlarge(lab)
        return asyncio.run(bounded(lab))


def test_other_users_chats_lose_no_stream():
    lines, _, _ = run(15)
    assert min(lines) > 0
