# Bug 1420: a tap that was cut off while it caught up dropped a new connection's SYNs (fixed)

**Found by** the simulator: `--seed 3719000651 --trace 206` at fecb33f6, once listed as K24.

**How it showed.** A tap was wiped, took a flow's owner notice, and was cut off for 7 s before it was ready. The flow ended, and an ordinary connection took its ports. The tap diverted five SYNs in 5 s, where `reused-ports` allows two.

**Cause.** A tap ends an owned flow for a new SYN if it has not heard the owner for 0.5 s, or if the owner leaves an earlier SYN unanswered for as long. A tap that catches up may not have heard a living owner yet, so it did neither.

**Fix.** Only the first reason needs a ready tap. The entry is closed, so the old socket stays silenced.

**Cost.** Two forged SYNs, 0.5 s apart, end a flow at such a tap if it cannot reach the owner. So they do at a ready one (`forged-syn`).

**Test.** `Path.ATapThatIsCutOffWhileItCatchesUpLetsANewConnectionHaveAFlowsPorts`.
