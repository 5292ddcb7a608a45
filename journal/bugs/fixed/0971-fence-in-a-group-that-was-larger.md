# Bug 971: a group that was ever larger stayed fenced for 270 s

**Found by** a tester (a model), on the programs of 0.5.0.

**How it showed.** A tap was added and removed. Later a relay restarted, and the backplane failed for 3 s. All taps were fenced for 264 s, and ordinary connections stalled when routes moved.

**Cause.** To vouch for each other, taps needed half of the most that the group had ever had.

**Fix.** It ended with the [removal of leases](../../decisions/no-leases.md), which has the cost. A tap that starts empty now counts nobody: it needs one witness, or all the nodes that it lists.

**Test.** `SilentTap.AGroupThatWasOnceLargerOutlivesAnOutageOfTheBackplaneAndAWipe`.
