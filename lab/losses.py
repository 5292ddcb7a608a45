"""Frames that the lab itself has lost: not by a link's loss rate or limit, nor by the product."""

import json
from collections import Counter

from lab import links
from lab.runtime import Lab, run
from lab.wiring import BACKPLANE, INTERNET


def _at_interfaces(lab: Lab, namespace: str) -> Counter[str]:
    """A veth counts what its far end had no room for as dropped by the sender."""
    with lab.inside(namespace):
        interfaces = json.loads(run("ip -json -stats link".split()))
        queues = json.loads(run("tc -json -stats qdisc".split()))
    return Counter({f"from {namespace}'s {each['ifname']}": each["stats64"]["tx"]["dropped"]
                    for each in interfaces}
                   | {f"in the queue of {namespace}'s {each['dev']}": each["drops"]
                      for each in queues})


def frames(lab: Lab) -> Counter[str]:
    """By place, since the lab came up. One frame can be counted at two places."""
    lost = sum((_at_interfaces(lab, name) for name in (INTERNET, BACKPLANE, *lab.plan.hosts)),
               Counter[str]())
    for fabric in (INTERNET, BACKPLANE):
        if lab.pid(fabric, links.JOB):
            counters = links.ask(lab, fabric)
            lost[f"in the {fabric}'s simulator"] = counters["missed"] + counters["refused"]
    return +lost
