# Bug 4010: `lab-web`'s slowest pages take a fifth longer than with 5b999a08 (fixed)

**Found by** [timing the two versions](../../runs/three-versions.md#lab-web). The 99th percentile of 120 pages was 1.11 to 1.26 times as long, in all six pairs.

**Cause.** For a slow page the [learned forecast](../../decisions/one-forecast.md) buys only so much room that the backlog is through within its 5.6 s, and lets the page wait for second scenes. 5b999a08 stopped that after 7 s. The forecast never does, so a page of 15 MB waited anew for each wave, and for each part that the relay had read.

**Fix.** From a page's third second on, a backlog of over 1.5 MB counts by its length, as a transfer's does.

**Cost.** Under 1% more wire on pages of over 4.5 MB. [The figures](../../decisions/wire-account.md#result) are the model's: a lab run of that size cannot tell a tenth at the 99th percentile.

**Test.** `DemandTest.ASlowPagesLargeBacklogCountsAsATransfersDoes`.
