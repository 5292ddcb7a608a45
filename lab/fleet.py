"""The lab's fleet file, keys and bundle, made with refractctl as an operator would."""

import json
import os
import secrets
import shutil
from ipaddress import ip_address
from pathlib import Path
from typing import Container, Mapping

from lab.network import BACKPLANE_INTERFACE, TAP_EAST, TAP_WEST, control_of, server_name
from lab.plan import Host, Plan
from lab.runtime import PROGRAMS, SEALED, Lab, run

METRICS_PORT = 9400
# What `refractctl relay add` needs to hear of a lab's relay.
NO_NAT = ("--public-addresses=none", "--nat64-prefixes=none")
# tests/devices/run.sh names the client of another system here.
CLIENT = Path(os.environ.get("REFRACT_CLIENT") or PROGRAMS / "refract-client")


def fleet_file(lab: Lab) -> Path:
    return lab.dir / "fleet" / "fleet.toml"


def bundle_file(lab: Lab) -> Path:
    return fleet_file(lab).with_name("bundle.txt")


def refractctl(lab: Lab, *words: object) -> str:
    """In a network of its own, where it reaches no node."""
    return run([*SEALED, PROGRAMS / "refractctl", "--fleet", fleet_file(lab), *words])


def client(lab: Lab) -> list[object]:
    """The start of a client's command line: the program, the bundle and its publisher."""
    publisher = refractctl(lab, "bundle", "show", bundle_file(lab)).split()[1]
    return [CLIENT, bundle_file(lab), "--publisher", publisher]


def note_passed(folder: Path, host: str, *addresses: str, port: int = 443,
                control: str = "CUBIC") -> None:
    """Leaves in an operator's folder what `decoy check` would, for addresses out of its reach."""
    (folder / "passed" / host).mkdir(parents=True, exist_ok=True)
    for address in addresses:
        (folder / "passed" / host / f"{ip_address(address)}-{port}").write_text(control)


def _table(header: str, **fields: object) -> list[str]:
    return ["", header, *(f"{key} = {json.dumps(value)}" for key, value in fields.items())]


def _node(header: str, host: Host, number: int, **fields: object) -> list[str]:
    metrics = f"{host.backplane}:{METRICS_PORT}"
    return _table(header, name=host.name, id=number, address=host.backplane, metrics=metrics,
                  **fields)


def _persona(lab: Lab) -> str:
    """libcurl's hello follows this machine's OpenSSL configuration, so it is captured here."""
    if lab.plan.options.persona != "libcurl":
        return lab.plan.options.persona
    refractctl(lab, "persona", "capture", "--name", "libcurl", "--out",
               fleet_file(lab).with_name("libcurl.json"),
               "--", "curl", "-qL", "--noproxy", "*", "--cacert", "{ca}", "{url}")
    return "libcurl.json"


def _text(plan: Plan, persona: str, listed: Container[str]) -> str:
    origin = plan.origin
    lines = ["version = 1"]
    lines += _table("[station]", keys=[1], persona=persona, roots="ca.pem")
    lines += _table("[egress]", allow=[f"{origin.ipv4}/32", f"{origin.ipv6}/128"],
                    resolvers=[f"{origin.ipv4}:53"])
    for number, tap in enumerate(plan.taps, 1):
        lines += _node("[[tap]]", tap, number, client_interface=TAP_WEST, decoy_interface=TAP_EAST,
                       backplane_interface=BACKPLANE_INTERFACE, max_flows=plan.options.tap_flows,
                       checkers=plan.options.checkers, clients=plan.prefixes(tap),
                       source_filter=True)
        lines += ["second_way = true"] * (plan.options.warden == "drains")
    for number, relay in enumerate(plan.relays, 1 + len(plan.taps)):
        lines += _node("[[relay]]", relay, number, shards=plan.options.shards,
                       public_addresses=[], nat64_prefixes=[])
        lines += plan.options.relay_settings
    for warden in plan.wardens:
        lines += _node("[[warden]]", warden, len(plan.nodes), taps=[tap.name for tap in plan.taps])
    for decoy in (site for site in plan.sites if site.name in listed):
        lines += _table("[[decoy]]", name=server_name(decoy), addresses=decoy.addresses,
                        profile=f"{decoy.name}.profile")
    return "\n".join(lines) + "\n"


def create(lab: Lab, profiles: Mapping[str, Path]) -> None:
    folder = fleet_file(lab).parent
    folder.mkdir()
    refractctl(lab, "init")
    shutil.copy(lab.ca_file, folder / "ca.pem")
    for decoy, profile in profiles.items():
        shutil.copy(profile, folder / f"{decoy}.profile")
    fleet_file(lab).write_text(_text(lab.plan, _persona(lab), profiles))
    # As in a station of 0.3.0, since the catalogue's profiles are not probed.
    shutil.copy(fleet_file(lab), folder / ".fleet.sent")
    for site in lab.plan.sites:
        if control_of(lab.plan, site) == "BBR":
            note_passed(folder, server_name(site), *site.addresses, control="BBR")
    refractctl(lab, "bundle")
    # All nodes run from this one folder, so of `refractctl export` they need only the key.
    for node in lab.plan.nodes:
        key = folder / "keys" / f"node-{node.name}.key"
        key.touch(0o600)
        key.write_text(secrets.token_hex(32))
