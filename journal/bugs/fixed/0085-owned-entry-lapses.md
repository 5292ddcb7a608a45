# Bug 85: an owned entry lapsed after 120 s

**Found by** an independent tester (a model) that tested the taps, and by a reviewer (a model), by reading. With the only relay dead, clients that woke after 125 s drew their decoys' resets.

**Cause.** Owned and watched entries had a lease of 120 s. Only closed ones lasted until the flow was 270 s old.

**Fix.** All last until then, and an owned entry in doubt is kept by each of its client's segments. A live flow could still outlast a tap that hears no renewal, so its owner ends a flow of over 140 s when a tap has missed one.

**Cost.** Such entries hold their place for longer.

**Tests.** `Path.AnEntryThatNobodyRenewsLastsForAsLongAsTheFlowCanSpeak`, `Path.EachTryOfAClientKeepsItsOwnedEntry`, `OldFlow.*`.
