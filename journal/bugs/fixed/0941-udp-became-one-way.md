# Bug 941: at a tunnel's rate limit, UDP became one-way

**Found** by an independent tester (a model), on the real programs.

**Showed** when a peer sent more than the tunnel's rate. Of 400 small datagrams upward, at most 2 arrived.

**Cause.** One bucket served both ways. Downward datagrams wait in the kernel and took each token as it fell due, and an upward one that found none was dropped.

**Fix.** Each way is sure of half the rate, and may take what the other leaves. Letting upward ones go first lost on paper, since it only turns the bug round.

**Cost.** Upward datagrams may run a second ahead of their half.

**Test.** `AssociationTest.AFloodEitherWayLeavesTheOtherItsShare`.
