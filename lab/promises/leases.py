"""When a tap can have been without its lease, by docs/silent-taps.md and the faults alone."""

from functools import cache
from itertools import pairwise
from typing import Iterable

from lab.backplane import Step
from lab.promises.history import IN_FLIGHT, NEVER, SECOND, History
from lab.promises.record import Record, Row

Span = tuple[int, int]

_LEASE = 3 * SECOND // 2
# A tap counts its lease from a time stamp that may be half a second old.
_SHORTEST_LEASE = _LEASE - SECOND // 2
# The others give it none until their last word against it has run out, and then it catches up.
_RETURN = 3 * SECOND // 2
_SMALLEST_GROUP = 3


def _joined(spans: Iterable[Span]) -> list[Span]:
    whole: list[Span] = []
    for start, end in sorted(spans):
        if whole and start <= whole[-1][1] + IN_FLIGHT:
            whole[-1] = whole[-1][0], max(whole[-1][1], end)
        else:
            whole.append((start, end))
    return whole


def _cover(spans: list[Span], start: int, end: int) -> bool:
    return any(since <= start and end <= until for since, until in spans)


class Leases:
    def __init__(self, record: Record, history: History) -> None:
        self._record, self._history = record, history
        self._absences = cache(self._find_absences)
        self._fences = cache(self._find_fences)

    def _find_absences(self, tap: str) -> list[Span]:
        """Off the backplane. A wiped tap falls silent before the lab has unplugged it."""
        conditions = self._record.conditions
        ends = [time_ns for time_ns, _ in conditions[1:]] + [NEVER]
        return _joined([(start, end) for (start, each), end in zip(conditions, ends)
                        if tap in (*each.cut, *each.unplugged)] + self._wipes(tap))

    def _wipes(self, tap: str) -> list[Span]:
        return [(fault.start_ns, fault.end_ns) for fault in self._record.faults
                if (fault.kind, fault.host) == ("wipe", tap)]

    def _lacks_a_majority(self, tap: str, group: frozenset[str]) -> list[Span]:
        """A tap that has started empty gives no lease in its first second."""
        mute = {each: _joined(self._absences(each) + [(end, end + SECOND) for _, end
                                                      in self._wipes(each) if each != tap])
                for each in group}
        edges = sorted({edge for spans in mute.values() for span in spans for edge in span})
        return _joined(span for span in pairwise(edges) if _cover(mute[tap], *span)
                       or 2 * sum(_cover(spans, *span) for spans in mute.values()) >= len(group))

    def _find_fences(self, tap: str, group: frozenset[str]) -> list[Span]:
        """To catch up takes its own daemon and those of the others."""
        stops = sorted((fault.start_ns, fault.end_ns) for fault in self._record.faults
                       if fault.host in group and fault.kind in ("kill", "pause", "restart"))
        fences = []
        for start, end in self._lacks_a_majority(tap, group):
            if len(group) >= _SMALLEST_GROUP and end + IN_FLIGHT - start >= _SHORTEST_LEASE:
                for stopped, resumed in stops:
                    end = max(end, resumed) if stopped < end + _RETURN else end
                fences.append((start + _SHORTEST_LEASE - IN_FLIGHT, end + _RETURN))
        return fences

    def allow_handoff(self, flow: Row, won: Step) -> bool:
        """It went without under half of the taps, whose leases had run out when it began."""
        lacked = self._history.lacked_taps(flow, won)
        return 2 * len(lacked) < len(self._history.route_group(flow)) and all(
            _cover(self._absences(tap), flow["start_ns"] - _LEASE, flow["start_ns"])
            for tap in lacked)

    def dropped_at_fence(self, flow: Row, sent: int) -> bool:
        """The decoy's packet of that time met a fenced tap, onto which its route had moved."""
        group = frozenset(self._history.route_group(flow))
        earlier = self._history.routes(flow, flow["start_ns"], sent)
        return any(_cover(self._fences(tap, group), sent, sent)
                   and any(tap not in taps.down for taps in earlier)
                   for taps in self._history.routes(flow, sent, sent) for tap in taps.down)
