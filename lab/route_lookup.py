"""Asks a router which link it would send a packet over.

`ip route get` hashes an IPv6 packet otherwise than forwarding does. So a real packet is put in by
the loopback interface, and noted and dropped once it has been routed.
"""

import json
import socket
import struct
from ipaddress import ip_address
from typing import Iterable

from lab.plan import Host
from lab.runtime import Lab, run

_RULES = """table inet lookups {
    set v4 { type ipv4_addr . ipv4_addr . ifname; flags dynamic; size 4000000; }
    set v6 { type ipv6_addr . ipv6_addr . ifname; flags dynamic; size 4000000; }
    chain routed {
        type filter hook forward priority filter
        iif lo add @v4 { ip saddr . ip daddr . oifname } drop
        iif lo add @v6 { ip6 saddr . ip6 daddr . oifname } drop
    }
}
"""
_TCP_HEADER = bytes(20)
_ETH_P_IP, _ETH_P_IPV6 = 0x0800, 0x86dd


def prepare(lab: Lab, router: Host) -> None:
    lab.output(router, ["nft", "-f", "-"], _RULES)


def _frame(source: str, destination: str) -> bytes:
    ends = ip_address(source).packed + ip_address(destination).packed
    if ":" in source:
        kind = _ETH_P_IPV6
        header = struct.pack(">IHBB", 6 << 28, len(_TCP_HEADER), socket.IPPROTO_TCP, 64) + ends
    else:
        kind = _ETH_P_IP
        start = struct.pack(">BxH4xBB", 0x45, 20 + len(_TCP_HEADER), 64, socket.IPPROTO_TCP)
        header = start + (-int.from_bytes(start + ends) % 0xffff).to_bytes(2) + ends
    return bytes(12) + kind.to_bytes(2) + header + _TCP_HEADER


def links_for(lab: Lab, router: Host,
              packets: Iterable[tuple[str, str]]) -> dict[tuple[str, str], str]:
    """By a TCP packet's source and destination. Those with no route are left out."""
    with lab.inside(router), socket.socket(socket.AF_PACKET, socket.SOCK_RAW) as port:
        run(["nft", "flush set inet lookups v4; flush set inet lookups v6"])
        for source, destination in packets:
            port.sendto(_frame(source, destination), ("lo", 0))
        listed = json.loads(run(["nft", "--json", "list table inet lookups"]))["nftables"]
    rows = (row["concat"] for each in listed for row in each.get("set", {}).get("elem", []))
    return {(source, destination): link for source, destination, link in rows}
