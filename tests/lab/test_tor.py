"""Debian's tor runs the client as its transport, and reaches a bridge of a private Tor network."""

import subprocess
from pathlib import Path

from lab import censor, fleet, session, station
from lab.plan import Options
from lab.runtime import BIN, ROOT, Argv, Lab, in_parallel, run

AUTHORITIES = 3
OR_PORT, DIR_PORT, BRIDGE_PORT, SOCKS_PORT = 8100, 8200, 8300, 9050
COMMON = """
TestingTorNetwork 1
Log notice stdout
PathsNeededToBuildCircuits 0.25
"""
RELAY = """
SocksPort 0
AssumeReachable 1
ContactInfo none
ServerDNSDetectHijacking 0
ServerDNSTestAddresses
"""
AUTHORITY = """
AuthoritativeDirectory 1
V3AuthoritativeDirectory 1
V3AuthVotingInterval 10
V3AuthVoteDelay 2
V3AuthDistDelay 2
TestingV3AuthInitialVotingInterval 10
TestingV3AuthInitialVoteDelay 2
TestingV3AuthInitialDistDelay 2
TestingDirAuthVoteExit *
TestingDirAuthVoteGuard *
ExitRelay 1
ExitPolicy accept *:443
"""


def _tor(folder: Path, settings: str) -> Argv:
    folder.mkdir(exist_ok=True)
    torrc, defaults = folder / "torrc", folder / "defaults"
    torrc.write_text(settings + "\n")
    defaults.write_text(f"DataDirectory {folder}\nNickname {folder.name}\n")
    return ["tor", "--defaults-torrc", defaults, "-f", torrc]


def _authority_line(lab: Lab, folder: Path, index: int) -> str:
    """Makes an authority's keys."""
    keys = folder / "keys"
    keys.mkdir(parents=True, mode=0o700)
    run(["tor-gencert", "--create-identity-key", "--passphrase-fd", 0,
         "-i", keys / "authority_identity_key", "-s", keys / "authority_signing_key",
         "-c", keys / "authority_certificate"], "password\n")
    identity = (keys / "authority_certificate").read_text().split("fingerprint ")[1].split()[0]
    lab.output("origin", [*_tor(folder, "ORPort 1"), "--list-fingerprint"])
    fingerprint = (folder / "fingerprint").read_text().split()[1]
    return (f"DirAuthority authority{index} orport={OR_PORT + index} v3ident={identity}"
            f" {lab.plan.origin.ipv4}:{DIR_PORT + index} {fingerprint}\n")


def _start(lab: Lab, host: str, folder: Path, settings: str) -> None:
    lab.spawn(host, folder.name, _tor(folder, settings))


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
        address = lab.plan.origin.ipv4
        folders = [tmp_path / f"authority{index}" for index in range(AUTHORITIES)]
        network = COMMON + "".join(in_parallel(
            lambda index: _authority_line(lab, folders[index], index), range(AUTHORITIES)))
        relay = f"{network}{RELAY}Address {address}\n"
        for index, folder in enumerate(folders):
            _start(lab, "origin", folder, f"{relay}{AUTHORITY}ORPort {OR_PORT + index} IPv4Only\n"
                                          f"DirPort {DIR_PORT + index}")
        _start(lab, "origin", tmp_path / "bridge",
               f"{relay}BridgeRelay 1\nPublishServerDescriptor 0\nORPort {BRIDGE_PORT} IPv4Only")

        def wait_for_circuits(host: str, job: str) -> None:
            lab.wait_for(host, job, lambda: "Bootstrapped 100%" in lab.log(host, job).read_text(),
                         seconds=180)

        wait_for_circuits("origin", "bridge")
        _start(lab, "client0", tmp_path / "user", f"""{network}
            SocksPort {SOCKS_PORT}
            UseBridges 1
            ClientTransportPlugin refract exec {" ".join(map(str, fleet.client(lab)))}
            Bridge refract {address}:{BRIDGE_PORT}""")
        _start(lab, "client0", tmp_path / "confined", f"""{network}
            SocksPort {SOCKS_PORT + 1}
            UseBridges 1
            ClientTransportPlugin refract socks5 127.0.0.1:{station.PROXY_PORT}
            Bridge refract {address}:{BRIDGE_PORT}""")
        wait_for_circuits("client0", "user")
        wait_for_circuits("client0", "confined")
        page = lab.output("client0", [
            "curl", "-fsS", "--max-time", 120, "--proxy", f"socks5://127.0.0.1:{SOCKS_PORT}",
            "--resolve", f"blocked.example:443:{address}", "https://blocked.example/"])
        assert page == lab.output("abroad", ["curl", "-fsS", "https://blocked.example/"])
        assert censor.blocked_packets(lab) == 0
