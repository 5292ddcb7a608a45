"""A full relay ends nothing until someone needs its room."""

import select
import signal
from contextlib import ExitStack
from pathlib import Path

from lab import fleet, session, station
from lab.plan import Options
from lab.runtime import BIN, wait_until
from test_stream_ends import ask_until_shed, connect, reaches_a_closed_port, read

# At 66 KB each, they fill 2 MB.
STREAMS = 32
ABSENCE_SECONDS = 65
PLACES = 16
# A close shows within a minute, and its upload has stalled 30 s later.
STALL_SECONDS = 100


def test_a_silent_user_stays_until_a_new_one_is_refused():
    with session.running("room", Options(taps=1, relays=1, clients=1)) as lab, ExitStack() as stack:
        destinations = [[*map(stack.enter_context, connect(lab))][1] for _ in range(STREAMS)]
        lab.stop("client0", station.JOB, signal.SIGKILL)
        lab.output("operator", [BIN / "refractctl", "--fleet", fleet.fleet_file(lab), "set",
                                "relay0", "max_megabytes", 2])
        assert select.select(destinations, [], [], ABSENCE_SECONDS)[0] == []

        station.launch(lab, lab.plan.clients[0])
        lab.wait_for("client0", station.JOB, lambda: lab.listening("client0", station.PROXY_PORT))
        ask_until_shed(lab, destinations)
        assert {read(each) for each in destinations} == {(b"", "error")}
        wait_until(lambda: reaches_a_closed_port(lab), "the new user's tunnel")


def test_a_stalled_upload_stays_in_a_full_tunnel_until_a_stream_needs_its_place():
    upload = bytes(300_000)
    with session.running("room", Options(taps=1, relays=1, clients=1)) as lab, ExitStack() as stack:
        lab.output("operator", [BIN / "refractctl", "--fleet", fleet.fleet_file(lab), "set",
                                "limits", "streams_per_tunnel", PLACES])
        with lab.inside("client0"):
            Path("/proc/sys/net/ipv4/tcp_fin_timeout").write_text("2")
        destinations = []
        for _ in range(PLACES):
            program, destination = connect(lab)
            destinations.append(stack.enter_context(destination))
            with program:
                program.sendall(upload)
        resets = select.poll()
        for each in destinations:
            resets.register(each, select.POLLERR)
        assert resets.poll(STALL_SECONDS * 1000) == []

        assert reaches_a_closed_port(lab)
        assert sum(read(each) == (upload, "end") for each in destinations) == PLACES - 1
