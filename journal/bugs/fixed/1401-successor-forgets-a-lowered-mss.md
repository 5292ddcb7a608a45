# Bug 1401: a successor forgot an MSS that ICMP had lowered

**Found** by a tester (a model), by reading. A unit test showed it.

**Showed** when a "too big" came after the handoff, and the relay then died. The successor sent full segments again, until the router refused one. Linux never goes back.

**Cause.** A will is fixed at the claim.

**Fix.** The gate [notes](1006-successor-forgets-the-back-off.md) the size of its owners' full segments, and the successor keeps to it. It takes the DF bit from the last header.
A smaller size counts when it comes twice, or as the first piece of a repeat, since a lone short segment may be the rest of a longer one.
A tap could have noted the ICMP error itself, but it cannot tell whether the owner believed it.

**Cost.** The successor of a flow that had fallen back behind a black hole does not search upward.

**Test.** `Succession.SegmentsStayAsSmallAsAnIcmpErrorMadeThem` and `GateHistory.TheRestOfASegmentThatWasCutAnewIsNotFull`.
