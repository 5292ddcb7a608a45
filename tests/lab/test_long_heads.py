"""The proxy holds few long requests at once."""

import select
from contextlib import ExitStack

from lab import session
from lab.plan import Options
from lab.runtime import wait_until
from test_proxy import dial

MOST = 128
HEAD = b"GET http://blocked.example:9/ HTTP/1.1\r\nCookie: " + b"c" * 20_000


def test_unfinished_long_heads_beyond_the_limit_are_reset():
    with session.running("heads", Options(taps=1, relays=1, clients=1)) as lab, \
            ExitStack() as stack:
        for _ in range(2):
            programs = [stack.enter_context(dial(lab)) for _ in range(MOST + 5)]
            for program in programs:
                program.sendall(HEAD)
            wait_until(lambda: len(select.select(programs, [], [], 0)[0]) >= 5, "the resets")
            kept = set(programs) - set(select.select(programs, [], [], 0)[0])
            for program in kept:
                program.sendall(b"\r\n\r\n")
            assert [program.recv(5) for program in kept] == [b"HTTP/"] * MOST
