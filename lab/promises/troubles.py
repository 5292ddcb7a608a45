"""Which faults bear on one user's stream or call, and how far each excuses it."""

from dataclasses import dataclass

from lab.plan import Plan
from lab.promises.history import SECOND
from lab.promises.proxy import BY_ADDRESS, DIRECT, Via
from lab.promises.schedule import Fault
from lab.promises.streams import PATIENCE_SECONDS

PATIENCE = PATIENCE_SECONDS * SECOND
# From the end of a fault until users are served again.
RECOVERY = 10 * SECOND
# Once an uplink has been dead for so long, new streams go to another relay.
_BRIEF_OUTAGE = 20 * SECOND


def _outside(faults: list[Fault], start: int, end: int) -> int:
    """The part of a span that none of them covers."""
    free = 0
    for began, ended in sorted((each.start_ns, each.end_ns) for each in faults):
        free += max(0, min(began, end) - start)
        start = max(start, ended)
    return free + max(0, end - start)


@dataclass(frozen=True)
class Troubles:
    plan: Plan
    faults: list[Fault]
    client: str
    relay: str = ""  # the one that the destination saw

    def _cuts_every_way(self, fault: Fault) -> bool:
        only_tap = self.plan.taps[0].name if len(self.plan.taps) == 1 else None
        return fault.end_ns - fault.start_ns > PATIENCE and (fault.kind, fault.host) in (
            ("offline", self.client), ("sleep", self.client), ("pause", self.relay),
            ("cut", self.relay), ("uplink", self.relay), ("cut", only_tap))

    def waited(self, start: int, end: int, confirmed_ns: int) -> int:
        """How much of a wait counts toward the rule of 60 s.

        A long outage on the stream's way does not, for what a relay had confirmed. Any other
        request must be answered even then, unless its own machine sleeps.
        """
        outages = list(filter(self._cuts_every_way, self.faults))
        confirmed = min(max(start, confirmed_ns or end), end)
        return (_outside([each for each in outages if each.kind == "sleep"], start, confirmed)
                + _outside(outages, confirmed, end))

    def met(self, kinds: tuple[str, ...], host: str, start: int, end: int) -> bool:
        return any(each.kind in kinds and each.host == host
                   and start < each.end_ns and each.start_ns < end for each in self.faults)

    def _may_refuse(self, fault: Fault, via: Via, start: int) -> bool:
        if fault.host.startswith("client") or via in DIRECT:
            return fault.host == self.client
        if fault.kind == "uplink" and len(self.plan.relays) > 1:
            return start < fault.start_ns + _BRIEF_OUTAGE
        return fault.kind != "resolver" or via not in BY_ADDRESS

    def explain_refusal(self, via: Via, start: int, end: int) -> bool:
        return any(start < each.end_ns + RECOVERY and each.start_ns < end
                   and self._may_refuse(each, via, start) for each in self.faults)
