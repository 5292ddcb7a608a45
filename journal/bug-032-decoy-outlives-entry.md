# Bug 32: a decoy that speaks after its entry has expired is heard (open)

**Found by** reading, and its reverse by a long run of the lab ([abandoned-flows.md](abandoned-flows.md)).

**How it shows.** A decoy missed every RST, stays quiet until over 270 s after the flow began and 130 s after its last packet, and then speaks. No tap has the entry any more.

**Cause.** Linux's initial sequence numbers wrap at 275 s. A connection made on the same ports at that moment has both of the old one's numbers.

**Why it is open.** Entries that lived longer were tried, and reset ordinary connections at the wrap. At a tap that did not see the new SYN, the two connections' packets can be equal in every number that it knows, so either P1 or P3 gives.
TCP timestamps could tell most of them apart, but a decoy need not send any, and its RSTs have none. That has not been built.

**Test.** `Path.ADecoyThatMissedItsResetIsNotHeardHoweverLateItSpeaks`, expected to fail.

**A second way.** The simulator found it once a tap's link could lose its carrier. A closed entry lasts 10 s unless the decoy is seen to try again. If its RSTs miss, and all its tries in those 10 s are lost before the taps, a later one is heard.
A flow that closes while any tap of its group is silent now keeps its entry for the full time. An outage beyond the taps cannot be seen, and to keep every entry for 130 s would take ten times the table.
`Path.ADecoyIsNotHeardWhoseResetAndRetriesWereAllLostForAWhile` is expected to fail, and so is `test_no_decoy_is_heard_after_routes_stayed_on_a_dead_link`.
