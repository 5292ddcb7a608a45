"""A client that has slept for longer than taps need remember its flows."""

import re
import subprocess
import time

from lab import faults, session
from lab.capture import Recorder
from lab.plan import Options
from lab.runtime import wait_until
from test_outage import BEFORE, OFFLINE, OUTAGE_SECONDS, WORDS
from test_stream_ends import PATIENCE, connect, read

SLEEPER = "client1"
# In the line of a socket that its program has not closed.
OPEN = "pid="


def ports(lab, having=""):
    """Those of the client's machine that have a connection to a decoy."""
    lines = lab.output(SLEEPER, "ss -Htnp state connected dport 443".split()).splitlines()
    return {re.findall(r":(\d+) ", line)[0] for line in lines if having in line}


def pause_with_flows(lab):
    faults.inject(lab, "resume", SLEEPER)
    wait_until(lambda: ports(lab, OPEN), "a flow", PATIENCE)
    faults.inject(lab, "pause", SLEEPER)
    return ports(lab, OPEN)


def test_it_drops_its_old_flows_without_a_word_and_its_streams_go_on(tmp_path):
    with session.running("sleep", Options(taps=1, relays=1, clients=2)) as lab:
        program, destination = connect(lab, client=SLEEPER)
        with program, destination:
            destination.sendall(WORDS[:BEFORE])
            wait_until(lambda: pause_with_flows(lab), "a pause with open flows", PATIENCE)
            lab.output("censor", ["nft", "-f", "-"], OFFLINE)
            time.sleep(OUTAGE_SECONDS)
            old = ports(lab, OPEN)
            assert old
            ends = Recorder(lab, SLEEPER, tmp_path / "ends.pcap", only=(
                f"tcp[tcpflags] & (tcp-fin | tcp-rst) != 0 and src port ({' or '.join(old)})"))
            faults.inject(lab, "resume", SLEEPER)
            # A socket that is merely closed stays, and speaks when the network is back.
            wait_until(lambda: not old & ports(lab), "the old sockets to go", 30)
            assert ends.stop() == 0
            assert not subprocess.check_output(["tcpdump", "-nr", ends.path, "-Z", "root"])

            lab.output("censor", "nft delete table inet offline".split())
            assert read(program, BEFORE)[0] == WORDS[:BEFORE]
