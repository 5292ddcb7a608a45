"""Two relays on one machine, of which one is a spare."""

import socket

from lab import session, station
from lab.plan import Options
from lab.runtime import BIN, wait_until
from operated import Station

PORT = 8000


def test_a_swap_moves_new_streams_and_keeps_old_ones(tmp_path):
    with session.running("swap", Options(taps=1, relays=1, clients=1)) as lab:
        running = Station(lab, tmp_path)
        running.set_up()
        running.take_over()
        with lab.inside("origin"):
            listener = socket.create_server(("", PORT))
        listener.settimeout(60)
        streams = []

        def open_stream():
            with lab.inside("client0"):
                program = socket.create_connection(("127.0.0.1", station.PROXY_PORT), 60)
            program.sendall(b"CONNECT blocked.example:%d HTTP/1.1\r\n\r\n" % PORT)
            streams.append((program, listener.accept()[0]))
            return running.nodes()

        assert open_stream()["relay0"]["state"] == "ready"
        host = lab.plan.relays[0]
        running.ctl("relay", "add", "spare", "--address", host.backplane, "--port", 7400,
                    "--metrics", f"{host.backplane}:9401", "--draining")
        running.ctl("export", "spare", tmp_path / "spare")
        assert "cannot take over" in running.ctl("relay", "swap", "relay0", "spare", ok=False)
        assert "different relays" in running.ctl("relay", "swap", "relay0", "tap0", ok=False)
        assert running.nodes()["relay0"]["state"] == "ready"

        # It is still starting when the swap begins.
        lab.spawn(host, "spare", ["sh", "-c", 'sleep 1; exec "$@"', "sh", BIN / "refract-relay",
                                  "--fleet", tmp_path / "spare/fleet.toml", "--name", "spare"])
        # As a swap leaves it that is killed before it has told a node.
        fleet = tmp_path / "fleet.toml"
        fleet.write_text(fleet.read_text() + "# saved\n")
        running.ctl("relay", "swap", "relay0", "spare")
        # A stream that opens before the client has heard of the drain stays with the old relay.
        wait_until(lambda: open_stream()["spare"]["streams"], "a stream on the spare", 60)
        for program, site in streams:
            site.settimeout(60)
            program.sendall(b"x")
            assert site.recv(1) == b"x"
