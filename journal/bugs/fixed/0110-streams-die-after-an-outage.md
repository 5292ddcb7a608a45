# Bug 110: streams died long after a short outage

**Found** by an independent tester (a model) that tested the client.

**Showed** with a bundle of 48 decoys of which a tenth work. After 25 s without a network, 13 of 37 open streams were reset at 45 s, and some had no byte and no error for
over a minute. Five decoys hide it, since the client then keeps them all.

**Cause.** There were three.
1. Failures to connect rested the working decoys, and `drop_failing` replaced them with ones that lead to no station.
2. Where SYNs vanish, each working decoy soon had its six handshakes under way, and got no other until those timed out after 30 s.
3. A tunnel in doubt was probed by whichever decoy was lightest and not at rest, which a fresh trial always is, and ever more seldom. The same lost streams when the
   station took no flow for a while.

The silent streams were those whose tunnel was still heard through a decoy with no room upward, while the one with room had been dropped. That is inferred: it went away with the first cause.

**Fix.** A decoy that has worked stays a member until another has worked since it failed, and trials go on beside it. A SYN that is 4 s old gives way when its decoy
has no handshake to spare. While streams wait, the relay is probed each second, every other time by a decoy that has worked.

**What lost.** Rolling the whole working set back when the network returns: a new client's first trial was rolled away before its result came. Clearing the members'
failures outright: where the censor blocks just those, each answer from a trial would have brought them back for good. Both were dropped on paper. Closing all
handshakes at the first answer was built, but with every decoy at its six there is no first answer.

**Cost.** Up to one plain visit a second for at most 45 s, where it was one in 5 s at the end.

**Tests.** `WorkingSet.AStreamOutlivesAnOutageOfTheUsersNetwork`, `AStreamOutlivesAStationThatTakesNoFlowForAWhile` and, against the opposite mistake,
`ReplacesMembersThatTheCensorBlocks`. The tester's script lost 0 of 14 streams.
