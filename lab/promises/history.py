"""What had been done to the network around a flow, and when."""

from bisect import bisect_right
from functools import cache
from operator import attrgetter

from lab.backplane import Handoff, Step
from lab.pcap import FlowKey
from lab.plan import CENSOR_TO_TAP, Host
from lab.promises.record import Record, Row
from lab.routes import Conditions, Route, route

SECOND = 10**9
NEVER = 2**63
# A packet that left before a change of route arrives up to this long after it.
_IN_FLIGHT = SECOND // 10
# A flow may die of a cut of 2 s, which its nodes count from the last ping before it.
_FATAL_CUT = 19 * SECOND // 10
# A tap closes a flow whose relay it has missed for 4.2 s, which it counts in quarters of a second.
_ORPHAN_LIFE = 4 * SECOND
# A gate closes one that has had no owner for 3.6 s. It can take 1 s to see that the owner is gone.
_SUCCESSION, _SLOWEST_NOTICE = 36 * SECOND // 10, SECOND
# A tap that is back on the backplane has caught up after this long.
_CATCHING_UP = SECOND
# One that has been started has its routes again after this long, and so has a router.
_ROUTES_RETURN = 5 * SECOND
# A tap keeps an entry for so long at least after the last packet that it saw.
_LINGER = 10 * SECOND


def key_of(flow: Row) -> FlowKey:
    return FlowKey(*(flow[name] for name in FlowKey._fields))


def first(flow: Row, *events: str) -> int:
    return min((flow["events"][name][0] for name in events if name in flow["events"]),
               default=NEVER)


def closed(flow: Row) -> int:
    return first(flow, "server_fin", "server_rst", "client_rst")


class History:
    def __init__(self, record: Record) -> None:
        self._record = record
        self._times = [time_ns for time_ns, _ in record.conditions]
        self._settled = [each.settled_ns or time_ns for time_ns, each in record.conditions]
        self._route = cache(self._route_under)
        self.hosts = record.plan.by_address

    def _route_under(self, index: int, client: Host, decoy: Host) -> Route:
        return route(self._record.plan, self._record.conditions[index][1], client, decoy)

    def _span(self, start: int, end: int) -> range:
        return range(max(bisect_right(self._settled, start - _IN_FLIGHT) - 1, 0),
                     bisect_right(self._times, end + _IN_FLIGHT))

    def _conditions(self, start: int, end: int) -> list[Conditions]:
        return [self._record.conditions[index][1] for index in self._span(start, end)]

    def routes(self, flow: Row, start: int, end: int) -> set[Route]:
        ends = self.hosts[flow["client_ip"]], self.hosts[flow["decoy_ip"]]
        return {self._route(index, *ends) for index in self._span(start, end)}

    def is_not_hidden(self, flow: Row, until: int) -> bool:
        """The route moved off the taps, or onto a link that was taken back from a warden, and
        whose tap has missed the flow or has had the time to forget it."""
        start = flow["start_ns"]
        return any(not taps.down or not taps.up for taps in self.routes(flow, start, until)) or any(
            link.tap in (*taps.up, *taps.down) for link in self._record.taken_back
            if start < link.start_ns < until
            and (link.closed_ns < flow["last_syn_ns"] or link.closed_ns + _LINGER < until)
            for taps in self.routes(flow, link.start_ns, min(link.end_ns, until)))

    def met_dark_link(self, flow: Row) -> bool:
        """Among real routers, routes stay on a dead link for a while, a router's restart loses them
        all, and a tap that is not ready may have to carry traffic."""
        start, end = flow["start_ns"], flow["end_ns"]
        spans = [(fault.host, fault.start_ns, fault.end_ns + _ROUTES_RETURN)
                 for fault in self._record.faults if fault.how and fault.kind in ("wipe", "router")]
        spans += [(link.tap, link.start_ns, link.end_ns + _ROUTES_RETURN)
                  for link in self._record.taken_back]
        return any(self._record.plan.host(host) in self._record.plan.routers
                   or any(host in (*taps.up, *taps.down)
                          for taps in self.routes(flow, max(start, began), min(end, ended)))
                   for host, began, ended in spans if began < end and start < ended)

    def route_group(self, flow: Row) -> set[str]:
        return {tap.name for tap in self._record.plan.route_group(self.hosts[flow["client_ip"]])}

    def lacked_a_tap(self, flow: Row, won: Step) -> bool:
        """One that could carry the flow was off the backplane from its start to its claim.

        A warden may stand in for one that no route has crossed since the flow's last SYN.
        """
        span = self._conditions(flow["start_ns"], won.time_ns)
        # From the routes' earliest date: on a busy machine they are read long after they changed.
        since = max(bisect_right(self._times, flow["last_syn_ns"]) - 1, 0)
        crossed = {tap for _, each in self._record.conditions[since:self._span(0, won.time_ns).stop]
                   for taps in each.chosen.values() for tap in taps}
        return any(all(tap in (*each.cut, *each.unplugged) or each.parted == [tap, won.receiver]
                       for each in span)
                   for tap in self.route_group(flow)
                   if tap in crossed or not self._record.plan.wardens)

    def began_untapped(self, flow: Row) -> bool:
        return any(not taps.up for taps in self.routes(flow, flow["start_ns"], flow["start_ns"]))

    def lost_relays_packets(self, won: Step, until: int) -> bool:
        """A fault could lose the relay's packets on their way to the gate."""
        return any({won.sender, won.receiver} & {*each.cut, *each.avoided} or each.backplane_loss
                   or each.parted == [won.sender, won.receiver]
                   for each in self._conditions(won.time_ns, until)) or any(
            fault.kind == "loss" and fault.start_ns < until and won.time_ns < fault.end_ns
            for fault in self._record.faults
        )

    def wiped_gate(self, won: Step, until: int) -> bool:
        """The flow's last headers were then lost, so a break in them is no woken relay's."""
        return any(fault.kind == "wipe" and fault.host == won.sender
                   and won.time_ns < fault.end_ns and fault.start_ns < until
                   for fault in self._record.faults)

    def unplugged_gate(self, won: Step, start: int, end: int) -> bool:
        """For long enough that its owners give it up."""
        return any(fault.kind == "unplug" and fault.host == won.sender
                   and fault.end_ns - fault.start_ns >= 2 * SECOND
                   and max(start, won.time_ns) < fault.end_ns and fault.start_ns < end
                   for fault in self._record.faults)

    def was_cut_off(self, handoff: Handoff, start: int, end: int) -> bool:
        """The flow's gate or one of its owners was, which loses packets between them."""
        nodes = {name for won in handoff.owners.values() for name in (won.sender, won.receiver)}
        return any(nodes.intersection(each.cut) or len(nodes.intersection(each.parted)) == 2
                   for each in self._conditions(start, end))

    def had_fatal_cut(self, handoff: Handoff, start: int, end: int) -> bool:
        """Its last owner was long parted from its gate."""
        won = max(handoff.owners.values())
        began = ended = 0
        for cut in sorted((fault for fault in self._record.faults
                           if fault.kind == "cut" and fault.host in (won.sender, won.receiver)
                           or (fault.host, fault.peer) == (won.sender, won.receiver)),
                          key=attrgetter("start_ns")):
            began = cut.start_ns if cut.start_ns > ended + _IN_FLIGHT else began
            ended = max(ended, cut.end_ns)
            if ended - began >= _FATAL_CUT and began < end and start < ended:
                return True
        return False

    def tap_lost_its_owner(self, flow: Row, handoff: Handoff, start: int, end: int) -> bool:
        """One that the client crossed heard other relays, and for long not this one."""
        return any(fault.peer == max(handoff.owners.values()).receiver
                   and fault.end_ns - fault.start_ns >= _ORPHAN_LIFE
                   and fault.start_ns < end and start < fault.end_ns
                   and any(fault.host in taps.up
                           for taps in self.routes(flow, fault.start_ns, fault.end_ns))
                   for fault in self._record.faults)

    def gate_missed_a_crash(self, handoff: Handoff, start: int, end: int) -> bool:
        """Its last owner crashed, and the gate was away for as long as a successor could come."""
        won = max(handoff.owners.values())
        return any(away.start_ns < crash.start_ns + _SLOWEST_NOTICE
                   and crash.start_ns + _SUCCESSION < away.end_ns
                   for crash in self._record.faults
                   if crash.crashes and crash.host == won.receiver
                   and max(start, won.time_ns) < crash.end_ns and crash.start_ns < end
                   for away in self._record.faults
                   if away.host == won.sender and away.kind in ("kill", "restart", "pause"))

    def was_offline(self, flow: Row, start: int, end: int) -> bool:
        client = self.hosts[flow["client_ip"]].name
        return any(client in each.offline for each in self._conditions(start, end))

    def held_up_until(self, flow: Row, start: int, end: int) -> int:
        """When the client has tried again, if its own tap was cut off in that span. It waits twice
        as long each time, so that is at most the length of the cut after its end."""
        return max((2 * cut.end_ns - cut.start_ns for cut in self._record.faults
                    if cut.kind in ("cut", "part") and cut.start_ns < end and start < cut.end_ns
                    and any(cut.host in taps.up
                            for taps in self.routes(flow, cut.start_ns, cut.end_ns))), default=0)

    def were_connected(self, taps: set[str], time_ns: int) -> bool:
        return not any(taps & {*each.cut, *each.avoided, *each.parted}
                       for each in self._conditions(time_ns - _CATCHING_UP, time_ns))

    def reached_connected_tap(self, flow: Row, time_ns: int) -> bool:
        """A client's packet that left the censor then did."""
        taps = {tap for each in self.routes(flow, time_ns, time_ns) for tap in each.up}
        return bool(taps) and self.were_connected(taps, time_ns)

    def went_to_failed_relay(self, handoff: Handoff, time_ns: int) -> bool:
        """A client's segment did, so soon after the failure that its tap could not know."""
        owners = [won for won in handoff.owners.values() if won.time_ns < time_ns]
        sent = [step for step in handoff.stragglers if abs(step.time_ns - time_ns) < _IN_FLIGHT]
        receivers = {step.receiver for step in sent or sorted(owners)[-1:]}
        return any(fault.host in receivers and fault.host.startswith("relay")
                   and time_ns - 2 * _IN_FLIGHT < fault.start_ns < time_ns + _IN_FLIGHT
                   for fault in self._record.faults)

    def least_round_trip(self, flow: Row) -> float:
        """From the censor to the decoy, in nanoseconds."""
        decoy = self.hosts[flow["decoy_ip"]]
        drawn = self._record.plan.tap_to_decoy(decoy).delay_ms
        far = min(each.decoy_delay_ms.get(decoy.name, drawn)
                  for each in self._conditions(flow["start_ns"], flow["end_ns"]))
        return 2e6 * (CENSOR_TO_TAP.delay_ms + far)
