# Bug 32: a decoy that speaks after its entry has expired is heard (open)

**Found by** reading, and its reverse by a long run of the lab ([abandoned-flows.md](abandoned-flows.md)).

**How it shows.** A decoy missed every RST, stays quiet until over 270 s after the flow began and 130 s after its last packet, and then speaks. No tap has the entry any more.

**Cause.** Linux's initial sequence numbers wrap at 275 s. A connection made on the same ports at that moment has both of the old one's numbers.

**Why it is open.** Entries that lived longer were tried, and reset ordinary connections at the wrap. At a tap that did not see the new SYN, the two connections' packets can be equal in every number that it knows, so either P1 or P3 gives.
TCP timestamps could tell most of them apart, but a decoy need not send any, and its RSTs have none. That has not been built.

**Test.** `Path.ADecoyThatMissedItsResetIsNotHeardHoweverLateItSpeaks`, expected to fail.
