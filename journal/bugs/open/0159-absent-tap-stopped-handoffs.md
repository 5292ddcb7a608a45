# Bug 159: a tap that was added or moved stopped handoffs

**Found** by two independent testers (models), one of the operator's tools and one of the handoff.

**Showed** in two ways. After `tap add`, and before that tap's first start, a node that restarted stopped handoffs in every route group. And a new port
for a drained tap stopped its group until that tap had restarted.

**Cause.** Only nodes that were running at the `tap add` know that the tap is new. One that starts counts on it, so the rosters differ, and a roster
was one sum over the whole station. In the second case relays pinged the new port at once, while the tap listened on the old.

**Fix.** A roster covers one region: the taps that share clients, directly or through others. Every tap that could carry a flow is in one region, so
rule 1 holds as before. A relay keeps to a tap's old port while it answers there (keeping its old address too was bug 177), and seeks a silent one at both in turn. The first try
moved for good at the first silence, and one stall of a busy machine brought the outage back.

**Still open:** a restart before the first start of a tap in the same region stops handoffs there, until that tap is started or removed. A relay that
restarts before a moved tap does knows only the new place, and stops that tap's group. A node that starts cannot tell a tap that never ran from one that
is ready and cut off, and to leave that one out lets the decoy be heard. Letting a relay that starts leave out the taps that it has not heard fails for
that reason: a tap can become ready on the shards' word alone, so no other tap need know to refuse the watch. A cure needs a stored record of which
taps have run. Taps also look for a moved tap at its new place at once, so until it restarts they are as if cut off from it.

Three cures were worked through on paper once taps had a record (bug 175), and none was built.

- A node that starts could leave out a tap that the running taps all say they have never heard. But a new tap can be ready on the word of one witness. If that witness
  reboots and takes the word of a third tap, which was cut off, nobody counts on the new tap any more, and the decoy is heard.
- Each node could keep on its disk which taps it counts on, and write that before it tells one so. This looks sound. But relays would need a record too, and a
  folder that is restored from a copy would leave a running tap out. Today a lost or old record at worst gives the rules that held without one.
- Only a relay that starts could take the word of all running taps, while a tap that starts counts on everybody. That would end the relays' half. But a tap that has never been ready could then no longer wait out the flows on the shards' word alone,
  and so would need a note of that in its record.

[Leases](../../decisions/tap-leases.md) do not end it: a tap may be left out only once it is known to run a fleet file that makes it fence.

**Why the rest stays,** in the code without leases. Take a relay that has just started, and a listed tap that it has not heard. In one run that tap has never run. In another it became ready on the shards' word, and was then cut off.
The relay has the same files and messages in both, and so have the other taps. To hand off in the first run is to let the decoy be heard in the second.

Only a disk could tell them apart, and an old one would say "never ran" of a tap that is ready, as in [bug 33](0033-tap-catching-up.md#a-durable-watch-which-lost).
A mark for a new tap in the fleet file is safe only if that tap cannot be ready until every node has lost the mark. That is the same as listing it when it starts. So service gives way.

**Test.** `Readiness.AnAbsentTapOfOtherClientsStopsNoNodeThatRestarts`, `Readiness.ATapThatJoinsTwoGroupsIsInTheRosterOfBoth` and
`Ports.KeepToATapsOldPortUntilItAnswersAtItsNewOne`. The open part is the expected failure
`Readiness.AnAbsentTapOfTheSameClientsStopsNoNodeThatRestarts`.
