# Bug 72: an idle stream learns of its relay's death late (open)

**Found** by an independent tester (a model) that checked its record of streams.

**Shows** for a user whose only working decoys serve large files: the reset comes up to 10 s after the relay has restarted, against the promised 5 s.

**Cause.** A client can hear of its relay only through a visit. Where every visit is large it pauses for up to 10 s between them, to hold an idle tunnel near 640 kbit/s.

**Tried.** With pauses of at most 4 s the test passes. But with visits of 1.5 MB an idle stream then costs 2.4 Mbit/s in place of 0.9, which is a gigabyte an hour, and breaks the
promise about idle tunnels. That is worse than the late error, which loses nothing, so it was undone. Leaving a visit after its first answer would be cheap, but
a censor could tell such visits from the decoy's usual ones.

**Since the [idle budget](../../decisions/idle-budget.md)** the pause is still up to 10 s ([bug 670](0670-idle-budget-or-outage.md)), but about 5 s for users of `app` with no `feed`. `--idle-budget` buys the 5 s back.

**Test.** `Client.AnIdleStreamFailsSoonAfterARestartThoughItsOnlyDecoyServesLargeFiles`, expected to fail.
