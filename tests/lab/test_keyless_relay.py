"""A relay that is run without its node key."""

import socket

from lab import faults, fleet, session, station
from lab.plan import Options
from lab.runtime import wait_until


def test_callers_do_not_pile_up_where_taps_ask_whether_it_runs() -> None:
    options = Options(taps=1, relays=1, clients=1, decoys=("news",))
    with session.running("keyless", options) as lab:
        relay = lab.plan.relays[0]
        (fleet.fleet_file(lab).parent / "keys" / f"node-{relay.name}.key").unlink()
        faults.restart(lab, relay)
        station.wait_ready(lab, relay)
        with lab.inside(lab.plan.taps[0]):
            for _ in range(20):
                socket.create_connection((relay.backplane, 7300), timeout=30).close()
        wait_until(lambda: lab.output(relay, ["ss", "-Hltn", "sport = 7300"]).split()[1] == "0",
                   "an empty queue")
