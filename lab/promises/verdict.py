"""What the judges found."""

from collections import Counter, defaultdict
from dataclasses import dataclass, field
from typing import Any

# Each way in which a promise can be broken. docs/design/promises.md says how each is told.
VIOLATIONS = {
    "leak": "P1: flows with a decoy packet after the handoff",
    "gap": "P1: handoffs with a gap in the sequence",
    "rewrite": "P1: flows with two versions of a byte",
    "unclaimed": "P1: flows spoken for without a won claim",
    "unwatched": "P1: handoffs while a tap of the route group was out of reach",
    "old_epoch": "P1: flows with a packet of a deposed relay",
    "corrupt": "P2: streams with a wrong or repeated byte",
    "lost": "P2: streams lost with no relay crash",
    "clean_cut": "P2: cuts shown as a clean end",
    "silent_cut": "P2: cuts that the application never heard of",
    "long_wait": "P2: applications that waited 60 s while only their upload moved",
    "died_without_cause": "P2: owned flows that stalled or were reset, with no cause",
    "unanswered": "P2: dead flows whose segments drew no reset",
    "harmed": "P3: ordinary flows harmed",
    "broken_fallback": "P4: refused flows that did not finish with the decoy",
    "logged": "daemons that logged a user or a destination",
    "direct": "connections from a client straight to the origin",
    "misrouted": "streams that went direct in place of the tunnel, or the other way round",
    "false_code": "refusals that blamed a sound destination",
    "unserved": "requests refused with no fault to explain it",
    "false_datagram": "associations with a wrong, repeated or misnamed datagram",
    "call_lost": "associations ended with no cause",
    "swallowed": "associations that had no answer and no error for 60 s",
    "shut_out": "runs after which a relay served no new user within 10 s",
    "stuck": "gauges of nodes that did not return to their first values",
}
# Packets that the decoy could not have sent. Each is traced like a violation.
TELLS = {
    "bare_resets": "flows sent a RST with no ACK that answers no segment",
    "odd_resets": "flows sent such a RST with other headers than a rebooted decoy's",
    "too_soon": "flows answered sooner than the decoy could",
    "spoke_after_reset": "flows sent a socket's packet after a RST",
    "header_break": "flows whose headers no one socket would send",
    "first_packets_lost": "handoffs with a gap where a fault lost their first packets",
}
# What looks like a violation, and is let off on further evidence by a clause of the fault model.
ALLOWED = {
    "died_with_gate": "gate-wiped: flows that died",
    "died_cut_off": "cut-off: flows that died",
    "died_with_link": "gate-unreachable: flows that died",
    "died_with_no_successor": "no-successor: flows that died",
    "died_offline": "lossy-path: flows that died while their client was offline",
    "ordinary_on_dark_link": "dark-link: ordinary flows that lost a packet among real routers",
    "client_resets_lost": "lossy-path: flows whose client's reset was lost",
    "resets_not_taken": "lossy-path: flows whose reset may have been lost",
    "syns_on_half_open_ports": "reused-ports: SYNs that met a half-open connection",
    "fallbacks_that_lost_a_packet": "refused flows that lost a packet, and finished",
    "streams_cut_by_crash": "relay-lost: streams cut",
    "calls_ended_by_fault": "relay-lost, client-lost: associations ended",
    "streams_cut_with_proxy": "client-lost: streams cut",
}
# No promise speaks of these, since no byte is wrong or missing.
OTHERS = {
    "streams_unfinished": "streams still moving at the end",
    "streams_refused": "streams refused",
}


@dataclass
class Verdict:
    counts: Counter[str] = field(default_factory=Counter)
    cases: defaultdict[str, list[Any]] = field(default_factory=lambda: defaultdict(list))

    def note(self, what: str, evidence: Any) -> None:
        self.counts[what] += 1
        self.cases[what].append(evidence)

    def move(self, evidence: Any, source: str, target: str) -> None:
        self.cases[source].remove(evidence)
        self.counts[source] -= 1
        self.note(target, evidence)

    @property
    def recovery_seconds(self) -> list[float]:
        return [case["seconds"] for case in self.cases["recoveries"]]

    @property
    def violations(self) -> dict[str, list[Any]]:
        return {what: self.cases[what] for what in VIOLATIONS if self.counts[what]}

    @property
    def tells(self) -> dict[str, list[Any]]:
        return {what: self.cases[what] for what in TELLS if self.counts[what]}
