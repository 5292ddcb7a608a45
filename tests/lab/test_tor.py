"""Debian's tor runs the client as its transport, and reaches a bridge of a private Tor network."""

import subprocess
from pathlib import Path

from lab import censor, fleet, session, station, tor
from lab.plan import Options
from lab.runtime import BIN, ROOT, run
from lab.tor import BRIDGE_PORT, SOCKS_PORT


def test_transports_that_it_does_not_know_are_ignored(tmp_path: Path) -> None:
    said = subprocess.run([BIN / "refract-client", tmp_path / "none"], text=True,
                          capture_output=True, env={
                               "TOR_PT_MANAGED_TRANSPORT_VER": "1",
                               "TOR_PT_CLIENT_TRANSPORTS": "obfs4,refract",
                               "TOR_PT_STATE_LOCATION": str(tmp_path)}).stdout
    assert "obfs4" not in said and "CMETHOD-ERROR refract" in said


def test_the_apparmor_rule_fits_debians_profile() -> None:
    profile = Path("/etc/apparmor.d/system_tor").read_text().replace(
        "#include <local/system_tor>", f'include "{ROOT}/packaging/apparmor/refract-client"')
    parser = ["apparmor_parser", "--skip-kernel-load", "--skip-cache"]
    run(parser, profile)
    assert "/usr/bin/refract-client" in run([*parser, "--preprocess"], profile)


def test_tor_builds_circuits_through_the_transport(tmp_path: Path) -> None:
    with session.running("tor", Options(taps=1, relays=1, clients=1)) as lab:
        address, client = lab.plan.origin.ipv4, lab.plan.clients[0]
        network = tor.serve(lab, tmp_path)
        tor.start(lab, client, tmp_path / "user", f"""{network}
            SocksPort {SOCKS_PORT}
            UseBridges 1
            ClientTransportPlugin refract exec {" ".join(map(str, fleet.client(lab)))}
            Bridge refract {address}:{BRIDGE_PORT}""")
        tor.start(lab, client, tmp_path / "confined", f"""{network}
            SocksPort {SOCKS_PORT + 1}
            UseBridges 1
            ClientTransportPlugin refract socks5 127.0.0.1:{station.PROXY_PORT}
            Bridge refract {address}:{BRIDGE_PORT}""")
        tor.wait_for_circuits(lab, client, "user")
        tor.wait_for_circuits(lab, client, "confined")
        page = lab.output("client0", [
            "curl", "-fsS", "--max-time", 120, "--proxy", f"socks5://127.0.0.1:{SOCKS_PORT}",
            "--resolve", f"blocked.example:443:{address}", "https://blocked.example/"])
        assert page == lab.output("abroad", ["curl", "-fsS", "https://blocked.example/"])
        assert censor.blocked_packets(lab) == 0
