# Bug 6521: after two stalls in a row, a relay's timestamps lay in the future

**Found by** a tester (a model), who tried to break the new handoff under stalls. It came with the fix of bug 2101, and was never released.

**How it showed.** 1 to 3% of flows had a timestamp up to 567 ms ahead, and their clients dropped what followed.

**Cause.** Held packets were moved on by the time since they were due. But a packet that is built late is stamped when it is built, so the first stall was added twice. So was any stall that was noticed twice before the packets left.

**Fix.** They move by no more than the time since the last packet was built or dated anew.

**Cost.** None.

**Test.** `HeldPackets.*`
