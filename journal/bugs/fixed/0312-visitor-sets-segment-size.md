# Bug 312: any visitor could set the size of a relay's segments

**Found by** an independent tester (a model) that tested the latest fixes. A fix for [bug 83](../open/0083-segments-larger-than-the-decoys.md) caused it, and was never released.

**How it showed.** A decoy's handshake fitted in one segment. Somebody who was no user visited it once with an MSS of 536. Then 29 of 29 refracted flows were cut at 524 bytes, and 0 of 19 ordinary ones.
A visitor who offered one byte more each second stopped all handoffs to that decoy.

**Cause.** The gate told the largest full segment that it had seen from the decoy on any flow. The relay left flows plain for 2 s, so that they would show the gate a larger one, and then believed it. But a plain flow with only short writes shows none.

**Fix.** That fix is undone, and the rest of bug 83 is open again. It needs a clamp and marks a shard's first flows, whereas this let a censor mark every flow at will.
To count segments with PSH as a lower bound would not do: the figure would then be the handshake's length, which is still too small. To keep a figure for each offer would not do either, since a visitor can also get small segments by its window or by a "too big".

The shard's own table stays. It learns only from flows whose offer has verified, and only for the same MSS in the SYNs, so no visit of a non-user reaches it.
By reading, a censor on the path can still make a user's own flow show small segments, by rewriting its window. That counts only while none of the last 16 was larger. It has not been tried.

**Cost.** Bug 83's rest. The layout of the tap's tables has a new number.

**Tests.** `Holes.AVisitorsSmallSegmentsChangeNothingInAGatesAnswer` failed before. `SegmentSizesTest.AFlowWithoutAnOfferSetsNoOtherFlowsSize` guards the shard's table.
