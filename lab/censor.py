"""The router that every client packet crosses. It blocks the origin and nothing else."""

import json
from contextlib import contextmanager
from typing import Iterator

from lab.runtime import Lab


def start(lab: Lab) -> None:
    origin = lab.plan.origin
    lab.output(lab.plan.censor, ["nft", "-f", "-"], f"""
        table inet censor {{
            counter blocked {{ }}
            counter dialled {{ }}
            chain block {{
                counter name blocked
                th dport != 53 counter name dialled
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


def blocked_packets(lab: Lab, lookups: bool = True) -> int:
    """Packets that clients have sent straight to the origin, which is also their resolver."""
    counter = "blocked" if lookups else "dialled"
    listing = lab.output(lab.plan.censor, f"nft --json list counter inet censor {counter}".split())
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
