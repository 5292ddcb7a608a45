"""A private Tor network on the origin's host, with a bridge."""

from pathlib import Path

from lab.plan import Host
from lab.runtime import Argv, Lab, in_parallel, run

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


def start(lab: Lab, host: Host, folder: Path, settings: str) -> None:
    """Its job has the folder's name."""
    lab.spawn(host, folder.name, _tor(folder, settings))


def wait_for_circuits(lab: Lab, host: Host, job: str) -> None:
    lab.wait_for(host, job, lambda: "Bootstrapped 100%" in lab.log(host, job).read_text(),
                 seconds=180)


def serve(lab: Lab, home: Path) -> str:
    """Returns the settings with which a user joins the network."""
    origin = lab.plan.origin
    folders = [home / f"authority{index}" for index in range(AUTHORITIES)]
    network = COMMON + "".join(in_parallel(
        lambda index: _authority_line(lab, folders[index], index), range(AUTHORITIES)))
    relay = f"{network}{RELAY}Address {origin.ipv4}\n"
    for index, folder in enumerate(folders):
        start(lab, origin, folder, f"{relay}{AUTHORITY}ORPort {OR_PORT + index} IPv4Only\n"
                                   f"DirPort {DIR_PORT + index}")
    start(lab, origin, home / "bridge",
          f"{relay}BridgeRelay 1\nPublishServerDescriptor 0\nORPort {BRIDGE_PORT} IPv4Only")
    wait_for_circuits(lab, origin, "bridge")
    return network
