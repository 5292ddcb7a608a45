"""The router that every client packet crosses. It blocks the origin and nothing else."""

import json
from contextlib import contextmanager
from typing import Iterator

from lab.runtime import Lab

# A client with only IPv6 asks its resolver for this name while no relay answers (RFC 7050). The
# name of a DNS query begins 20 bytes into its UDP packet.
_NAT64_NAME = b"\x08ipv4only\x04arpa\x00"
_NAT64_QUERY = ("meta nfproto ipv6 udp dport 53"
                f" @th,160,{8 * len(_NAT64_NAME)} 0x{_NAT64_NAME.hex()}")


def start(lab: Lab) -> None:
    origin = lab.plan.origin
    lab.output(lab.plan.censor, ["nft", "-f", "-"], f"""
        table inet censor {{
            counter blocked {{ }}
            chain block {{
                {_NAT64_QUERY} reject
                counter name blocked
                meta l4proto tcp reject with tcp reset
                reject
            }}
            chain forward {{
                type filter hook forward priority filter
                ip daddr {origin.ipv4} goto block
                ip6 daddr {origin.ipv6} goto block
            }}
        }}
    """)


@contextmanager
def lifted(lab: Lab) -> Iterator[None]:
    """Blocks nothing meanwhile, which gives each client a direct baseline on its own links."""
    lab.output(lab.plan.censor, "nft delete table inet censor".split())
    try:
        yield
    finally:
        start(lab)


def blocked_packets(lab: Lab) -> int:
    """Packets that clients have sent straight to the origin, which is also their resolver. Only
    the search for a NAT64 over IPv6 is left out, since it names nothing of a user's."""
    listing = lab.output(lab.plan.censor, "nft --json list counter inet censor blocked".split())
    return int(json.loads(listing)["nftables"][-1]["counter"]["packets"])


def interfere(lab: Lab, action: str, after_bytes: int) -> None:
    """From now on, applies an nftables verdict to every flow that has carried so many bytes."""
    lab.output(lab.plan.censor, ["nft", "-f", "-"], f"""
        table inet interference {{
            chain forward {{
                type filter hook forward priority filter
                meta l4proto tcp ct bytes > {after_bytes} {action}
            }}
        }}
    """)
