# Bug 1407: a censor can steer a relay's segment size and timing (narrowed)

**Found** by reviewers (models), by reading; once listed as K16. Unit tests show the sizes. None of it was tried on the running programs.

**Shows** if a censor makes its own flows' segments small, as by an ICMP error that the decoy remembers. Others' flows with a short handshake then get that size.
Its ordinary visits also count among the samples by which a relay times its answers.

**Cause.** A shard learns from flows, and anybody can make those.

**Narrowed.** The size was the largest of the last 16 flows, so 16 of the censor's pushed all others out. It is now the largest of the last 16 periods of 4 minutes that had a flow.
MTU probing [is no longer learned](../fixed/1403-one-handshake-set-mtu-probing.md) from others' flows.

**Cost.** A clamp that is new reaches flows with a short handshake an hour later, or more.

**What is left.** The censor's size holds while no other user's flow has shown the shard a larger one. Timing is as it was; nothing was tried for it.

**Test.** `SegmentSizesTest.ARunOfFlowsWithSmallSegmentsDoesNotPushThatOut`. `.NorDoesOneUserSetTheSizeWhereNoOtherHasShownIt` is expected to fail.
