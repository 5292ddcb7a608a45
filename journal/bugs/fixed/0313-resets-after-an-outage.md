# Bug 313: sound flows were reset after an outage was over

**Found by** an independent tester (a model) that tested the latest fixes. A fix for [bug 191](../open/0191-link-fails-unseen.md) caused it, and was never released.

**How it showed.** The routes left a gate, whose link stayed sound, and for 8 to 14 s nothing from the decoys reached the clients. Some seconds after that had ended, 11 of 138 refracted flows drew a RST, and 0 of 173 others.

**Cause.** A shard took an idle link for failed when clients had repeated segments, and one of them had been answered through another gate. Its record of the repeats never aged, so those from the outage were joined with the first handoff after it.

**Fix.** That fix is undone, and bug 191 is open again. To count only repeats that follow the other gate's answer would have mended this case. But an outage that begins just after such an answer
would still draw resets, and so would a censor who holds back the older flows alone. The signs do not tell a failed link from held packets, and the fix did nothing on a link that carries any other TCP.

**Cost.** Bug 191, also on a link with no other traffic. The layout of the tap's tables has a new number.

**Test.** `OneWayOutage.EndsNoFlowOfAGateThatTheRoutesHaveLeft` failed before. Its gate still sets the byte of the pong that said "idle", which is spare again.
