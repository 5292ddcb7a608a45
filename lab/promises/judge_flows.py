"""Judges P1, P3 and P4 from the facts about each flow."""

from collections import defaultdict
from operator import itemgetter

from lab import labels
from lab.backplane import Handoff, Kind
from lab.promises.closes import Closes
from lab.promises.history import NEVER, SECOND, History, closed, first, key_of
from lab.promises.judge_orphans import judge_deposed, judge_orphan
from lab.promises.judge_packets import count_marks_of_loss, tells
from lab.promises.pauses import Script, Silence, first_stall, waited_for_idle_timer
from lab.promises.record import Record, Row
from lab.promises.verdict import Verdict

# An open flow that has been silent for this long is hung. The record outlasts all visits.
HUNG = 15 * SECOND
# A fault that comes later than this is not why a flow fell silent.
_LONGEST_PAUSE = 12 * SECOND
# By then a client has tried often enough for a tap to find that nobody serves its flow.
_LONGEST_UNANSWERED = 7 * SECOND
_HANDSHAKE = SECOND // 2
_LOSSES = {"missing_up", "missing_down"}
TAMPERING = _LOSSES | {"forged_to_decoy", "decoy_reset", "taken_over"}


def _told_to_close(flow: Row) -> int:
    """When the client was first sent a FIN, or a RST that was not behind what it had received."""
    resets = {*flow["events"].get("server_rst", [])} - {*flow["events"].get("stale_rst", [])}
    return int(min([first(flow, "server_fin"), *resets]))


def _was_reset_in_life(flow: Row, handoff: Handoff) -> bool:
    """Before either end had closed it. Only a successor may abort: clause successor-aborted."""
    reset = first(flow, "server_rst")
    if reset == first(flow, "bare_rst"):
        return reset < first(flow, "server_fin", "client_rst", "rst_left_client")
    return len(handoff.owners) == 1 and reset < first(
        flow, "server_fin", "client_alert", "client_fin", "client_rst", "rst_left_client")


def _lost_its_reset(flow: Row) -> bool:
    """The client reset a flow that was in order, and its link lost that. A decoy would wait too."""
    stalled = first(flow, "stalled")
    resent = max(flow["events"].get("client_timeout", [0])) > min(stalled, flow["last_spoken_ns"])
    return bool(first(flow, "rst_left_client") < min(stalled, flow["end_ns"]) + HUNG
                and first(flow, "client_fin", "client_alert") == NEVER and not resent
                and (flow["server_acknowledged"] == flow["server_sent"] or stalled != NEVER))


def gap_was_mended(flow: Row) -> bool:
    """The missing bytes came later, or the flow was aborted for want of them."""
    return bool(flow["server_acknowledged"] >= flow["handoff_offset"]
                or first(flow, "server_rst", "client_rst") != NEVER)


def _without_own_pauses(flow: Row, script: Script, is_relays: bool) -> Row:
    silences = [Silence(*each) for each in flow["silences"]]
    stall, events = first_stall(silences, script, is_relays), dict(flow["events"])
    if stall:
        return {**flow, "events": events | {"stalled": [stall.since_ns]}}
    del events["stalled"]
    last = silences[-1]
    if not script.server_closes_first and first(flow, "client_gave_up") <= last.until_ns:
        del events["client_gave_up"]
    # Under HTTP/2 a GOAWAY ends the silence, just before the close.
    closed_after = first(flow, "server_alert", "server_fin") - last.until_ns
    timed_out = waited_for_idle_timer(silences, script) and 0 <= closed_after < SECOND
    return {**flow, "events": events, "timed_out": timed_out}


class FlowJudge:
    def __init__(self, record: Record, verdict: Verdict) -> None:
        self._record, self._verdict, self._history = record, verdict, History(record)
        self._end = record.totals["end_ns"]
        self._on_ports = defaultdict(list)
        for flow in sorted(record.flows, key=itemgetter("start_ns")):
            self._on_ports[key_of(flow)].append(flow)
        self._closes = Closes((self._decoy(flow), flow) for flow in record.flows
                              if not self._handoff(flow))

    def _decoy(self, flow: Row) -> str:
        host = self._history.hosts.get(flow["decoy_ip"])
        return host.machine if host else ""

    def _handoff(self, flow: Row) -> Handoff | None:
        return self._record.handoffs.get((key_of(flow), flow["client_isn"]))

    def _is_hung(self, flow: Row) -> bool:
        told, gave_up = _told_to_close(flow), first(flow, "client_gave_up")
        if gave_up < told:
            return True
        if gave_up < first(flow, "server_fin"):
            if not self._record.plan.access(self._history.hosts[flow["client_ip"]])[0].loss:
                return True
            self._verdict.note("resets_not_taken", flow)
        is_open = min(told, first(flow, "client_rst")) == NEVER
        if "stalled" not in flow["events"] and not (is_open and self._end - flow["end_ns"] > HUNG):
            return False
        if _lost_its_reset(flow):
            self._verdict.note("client_resets_lost", flow)
            return False
        return True

    def _leaked(self, flow: Row, handoff: Handoff) -> bool:
        """The client heard a byte past the gate's count, or a packet that came to a closed gate."""
        decoy = self._history.hosts[flow["decoy_ip"]]
        to_gate = self._record.plan.tap_to_decoy(decoy).delay_ms * 1e6
        shut = handoff.owners[1].time_ns + self._record.clock_error_ns
        return bool(flow["decoy_heard"] > (handoff.handoff_seq - flow["server_isn"]) % 2**32
                    or flow["decoy_heard_until_ns"] + to_gate > shut)

    def _judge_death(self, flow: Row, handoff: Handoff) -> None:
        """A flow may stall or be reset only under a clause of the fault model."""
        if not _was_reset_in_life(flow, handoff) and not self._is_hung(flow):
            return
        spoke = min(flow["last_spoken_ns"], first(flow, "stalled", "server_rst"))
        due = spoke + _LONGEST_PAUSE
        until = min(max(due, self._history.held_up_until(flow, spoke, due)),
                    first(flow, "server_rst"))
        won = min(handoff.owners.values())
        if self._history.wiped_gate(won._replace(time_ns=max(won.time_ns, spoke - SECOND)), until):
            self._verdict.note("died_with_gate", flow)
        elif self._history.had_fatal_cut(handoff, spoke - SECOND, until):
            self._verdict.note("died_cut_off", flow)
        elif (_was_reset_in_life(flow, handoff)
              and first(flow, "server_rst") < first(flow, "client_gave_up")
              and self._history.unplugged_gate(won, spoke - SECOND, until)):
            self._verdict.note("died_with_link", flow)
        elif (self._history.tap_lost_its_owner(flow, handoff, spoke - SECOND, until)
              or self._history.gate_missed_a_crash(handoff, spoke - SECOND, until)):
            self._verdict.note("died_with_no_successor", flow)
        elif self._lost_its_client(flow):
            self._verdict.note("died_offline", flow)
        else:
            self._convict("died_without_cause", until, flow, handoff)

    def _lost_its_client(self, flow: Row) -> bool:
        """Its client was offline when it fell silent. An outage that it outlived is no cause."""
        spoke = min(flow["last_spoken_ns"] or flow["start_ns"], first(flow, "stalled"))
        until = min(spoke + _LONGEST_PAUSE, closed(flow))
        return self._history.was_offline(flow, spoke - SECOND, until)

    def _claim_was_open(self, flow: Row, handoff: Handoff, time_ns: int) -> bool:
        """Only the gate knew that it had won, and was away."""
        own = handoff.steps.get(Kind.OWN)
        return (time_ns < min(own.time_ns if own else NEVER, first(flow, "taken_over"))
                and not self._history.were_connected({handoff.owners[1].sender}, time_ns))

    def _went_unanswered(self, flow: Row, handoff: Handoff) -> int:
        """When a segment first drew nothing that clauses no-answer and open-claim do not cover."""
        times = [each for each in flow["events"].get("unanswered", [])
                 if self._history.reached_connected_tap(flow, each)]
        return next((each for each in times if each > times[0] + _LONGEST_UNANSWERED
                     and not self._history.went_to_failed_relay(handoff, each)
                     and not self._claim_was_open(flow, handoff, each)), NEVER)

    def _convict(self, what: str, when: int, flow: Row, handoff: Handoff) -> None:
        apart = self._history.is_not_hidden(flow, when)
        self._verdict.note(f"not_hidden_{what}" if apart else what,
                           {**flow, "owners": handoff.owners})

    def _count_outcome(self, outcome: str, flow: Row) -> None:
        """No flow can be taken over without a gate, or while a tap of its route group is away."""
        start = flow["start_ns"]
        routes = self._history.routes(flow, start, start)
        if all(taps.kind in ("symmetric", "split") for taps in routes):
            self._verdict.counts[f"{outcome}_with_a_gate"] += 1
            group = self._history.route_group(flow)
            self._verdict.counts[f"{outcome}_with_sound_taps"] += not any(
                fault.host in group and fault.start_ns < start + _HANDSHAKE and start < fault.end_ns
                for fault in self._record.faults)

    def _judge_owned(self, flow: Row, handoff: Handoff) -> None:
        events, won = flow["events"], handoff.owners[1]
        self._verdict.counts["handoffs"] += 1
        self._count_outcome("handoffs", flow)
        self._verdict.counts["moved"] += len(handoff.owners) > 1
        if self._history.lacked_a_tap(flow, won):
            self._verdict.note("unwatched", flow)
        broken = {name: first(flow, name) for name in ("leak", "gap", "rewrite") if name in events}
        if self._leaked(flow, handoff):
            broken.setdefault("leak", max(flow["decoy_heard_until_ns"], won.time_ns))
        if (unanswered := self._went_unanswered(flow, handoff)) != NEVER:
            broken["unanswered"] = unanswered
        broken |= tells(flow, self._history)
        self._judge_death(flow, handoff)
        if ("gap" in broken and self._history.lost_relays_packets(won, broken["gap"])
                and gap_was_mended(flow)):
            broken["first_packets_lost"] = broken.pop("gap")
        for what, when in broken.items():
            self._convict(what, when, flow, handoff)
        if (len(handoff.owners) > 1 and self._closes.is_odd(self._decoy(flow), flow)
                and not self._history.is_not_hidden(flow, closed(flow))):
            self._verdict.note("orphans_with_odd_close", {**flow, "owners": handoff.owners})
        if not self._history.is_not_hidden(flow, flow["end_ns"]):
            count_marks_of_loss("refracted", flow, self._verdict)
        for judge in (judge_orphan, judge_deposed):
            judge(flow, handoff, self._record.faults, self._history, self._verdict)

    def _judge_fallback(self, flow: Row, answered: bool) -> None:
        """Anything but valid HTTP under the real keys would make the decoy close first."""
        self._verdict.counts["fallbacks"] += 1
        self._count_outcome("fallbacks", flow)
        client_closed = first(flow, "client_alert", "client_fin", "client_rst")
        # Unless the recorded visitor, too, left that to the decoy's idle timer.
        closes = ("server_rst", "decoy_reset", *["server_fin"] * (not flow.get("timed_out")))
        if (not answered or "forged_to_decoy" in flow["events"]
                or first(flow, *closes) < client_closed
                or self._is_hung(flow)):
            self._verdict.note("died_offline" if "forged_to_decoy" not in flow["events"]
                               and "decoy_reset" not in flow["events"]
                               and self._lost_its_client(flow) else "broken_fallback", flow)
        elif {"missing_up", "missing_down"} & flow["events"].keys():
            self._verdict.note("fallbacks_that_lost_a_packet", flow)

    def _grant_died_unused(self, flow: Row, handoff: Handoff) -> bool:
        """No tap heard its relay act on it before the gate was wiped, so the flow stays plain."""
        return (Kind.OWN not in handoff.steps and "taken_over" not in flow["events"]
                and len(handoff.owners) == 1
                and self._history.wiped_gate(handoff.owners[1], flow["end_ns"]))

    def _earlier(self, flow: Row) -> list[Row]:
        """The last connection on the same ports, if there was one."""
        return [each for each in self._on_ports[key_of(flow)]
                if each["start_ns"] < flow["start_ns"] and each["server_sent"]][-1:]

    def _hears_bypassed_relay(self, flow: Row) -> bool:
        """Its ports' last flow left the taps, and so did its SYN. That flow's relay speaks on."""
        return "taken_over" in flow["events"] and self._history.began_untapped(flow) and any(
            (handoff := self._handoff(each)) and handoff.owners
            and flow["start_ns"] - each["end_ns"] < HUNG for each in self._earlier(flow))

    def _judge_stale_answer(self, flow: Row) -> None:
        """A SYN drew an answer from an earlier connection. Only its owner may give that."""
        others, earlier = self._on_ports[key_of(flow)], self._earlier(flow)
        handoff = self._handoff(earlier[-1]) if earlier else None
        from_decoy = first(flow, "old_connection_at_decoy")
        retried = any(each["client_isn"] == flow["client_isn"] and each["server_sent"]
                      for each in others)
        if handoff and handoff.owners and from_decoy != NEVER:
            self._convict("leak", from_decoy, earlier[-1], handoff)
        elif retried and (from_decoy != NEVER or (handoff and handoff.owners)):
            self._verdict.note("syns_on_half_open_ports", [*earlier, flow])
        else:
            self._verdict.note("harmed", flow)

    def judge(self, flow: Row) -> None:
        if self._history.hosts.get(flow["decoy_ip"]) not in self._record.plan.sites:
            self._verdict.note("direct", flow)
            return
        if "old_connection" in flow["events"] and not flow["server_sent"]:
            self._judge_stale_answer(flow)
            return
        handoff = self._handoff(flow)
        logged = labels.find(self._record.proxy_flows, key_of(flow), flow["start_ns"])
        if logged and (script := self._record.scripts.get(logged)) and flow["silences"]:
            flow = _without_own_pauses(flow, script, "taken_over" in flow["events"])
            self._verdict.counts["flows_with_own_pauses"] += "stalled" not in flow["events"]
        if handoff and 1 in handoff.owners and not self._grant_died_unused(flow, handoff):
            self._judge_owned(flow, handoff)
        elif self._hears_bypassed_relay(flow):
            self._verdict.note("not_hidden_unclaimed", flow)
        elif handoff or logged:
            if "taken_over" in flow["events"]:
                self._verdict.note("unclaimed", flow)
            self._judge_fallback(flow, logged.answered if logged else True)
        else:
            self._verdict.counts["ordinary"] += 1
            harm = TAMPERING & flow["events"].keys()
            if harm and harm <= _LOSSES and self._history.met_dark_link(flow):
                self._verdict.note("ordinary_on_dark_link", flow)
            elif harm:
                self._verdict.note("harmed", flow)
            elif found := tells(flow, self._history):
                self._verdict.note("tells_of_real_decoys", {**flow, "tells": found})
            count_marks_of_loss("ordinary", flow, self._verdict)


def judge_flows(record: Record, verdict: Verdict) -> None:
    judge = FlowJudge(record, verdict)
    for flow in record.flows:
        judge.judge(flow)
