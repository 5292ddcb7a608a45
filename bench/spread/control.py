"""Counts the control traffic at a tap's port on the backplane."""

import json

from lab.backplane import FLOWS_OWN
from lab.plan import Host
from lab.runtime import Lab
from lab.wiring import BACKPLANE


def start_counting(lab: Lab, tap: Host) -> None:
    kinds = ", ".join(str(kind.value) for kind in FLOWS_OWN)
    chains = (f"""chain {tap.name}_{hook} {{
                      type filter hook {hook} device {tap.name} priority filter
                      @nh,232,8 != {{ {kinds} }} counter name volume
                  }}""" for hook in ("ingress", "egress"))
    rules = "\n".join(["table netdev control {", "counter volume {}", *chains, "}"])
    lab.output(BACKPLANE, ["nft", "-f", "-"], rules)


def counted_bytes(lab: Lab) -> int:
    """Of this machine's taps."""
    listed = json.loads(lab.output(BACKPLANE, ["nft", "-j", "list", "counters"]))["nftables"]
    return sum(each["counter"]["bytes"] for each in listed if "counter" in each)
