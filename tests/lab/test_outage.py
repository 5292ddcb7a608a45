"""Streams outlive an outage in which their relay lives."""

import random
import socket
import time
from concurrent.futures import ThreadPoolExecutor

from lab import faults, session
from lab.plan import Options
from test_stream_ends import PATIENCE, connect, read

OUTAGE_SECONDS = 65
WORDS = random.Random(1).randbytes(1_000_000)
BEFORE = 100_000
OFFLINE = """table inet offline { chain forward { type filter hook forward priority filter
    iifname { "client1", "client2" } drop
    oifname { "client1", "client2" } drop
}; }"""


def send(link):
    link.sendall(WORDS)
    link.shutdown(socket.SHUT_WR)


def test_uploads_downloads_and_chats_arrive_whole():
    """The only tap is cut off. client1 has no network either, and client2 sleeps."""
    with ThreadPoolExecutor(12) as pool, \
            session.running("outage", Options(taps=1, relays=1, clients=3)) as lab:
        chats, uploads, downloads = (
            [connect(lab, client=client.name) for client in lab.plan.clients] for _ in range(3))
        senders, readers = zip(*uploads, *(ends[::-1] for ends in downloads))
        for link in (*senders, *readers):
            link.settimeout(OUTAGE_SECONDS + PATIENCE)
        sent = pool.map(send, senders)
        assert set(pool.map(lambda link: read(link, BEFORE)[0], readers)) == {WORDS[:BEFORE]}

        faults.inject(lab, "cut", "tap0")
        lab.output("censor", ["nft", "-f", "-"], OFFLINE)
        faults.inject(lab, "pause", "client2")
        rests = pool.map(read, readers)
        time.sleep(OUTAGE_SECONDS)
        faults.inject(lab, "resume", "client2")
        lab.output("censor", "nft delete table inet offline".split())
        faults.inject(lab, "heal", "tap0")

        assert [(rest == WORDS[BEFORE:], end) for rest, end in rests] == [(True, "end")] * 6
        list(sent)
        for program, destination in chats:
            destination.sendall(b"there?")
            assert read(program, 6)[0] == b"there?"
            program.sendall(b"yes")
            assert read(destination, 3)[0] == b"yes"
        for ends in (*chats, *uploads, *downloads):
            for link in ends:
                link.close()
