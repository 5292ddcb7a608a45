# Bug 700: pages' first steps crowd out the turns

**Showed** on a real shard that carries about 30 pages a second. With 55 offered it carried 19, and 270 of 1,210 pages were still in line 25 s after the last had begun. [seats.md](../../decisions/seats.md#a-real-shard-turns-for-everyone-first) has the runs.

**Cause.** A page's handshakes and first requests cannot be told from a new chat's, so a small seat carries them, in about five flows. Those come before turns, and at 55 pages a second they alone are most of the 350 flows a second that fill the shard.

| Lead, none built | Its cost |
|---|---|
| Streams that open in a burst wait for the turn | So does a messenger that starts beside other programs |
| A young stream waits longer for room, and so rides on visits that are under way | A new chat connects in 12 s, not 5 |
| Keep a share of the shard for turns | Small seats' flows are refused, and lines are late |

**The second lead, tried.** On a small seat a young stream bought no visit. The test's five pages take 20 flows, where listening takes 12. With young meaning 10 s they took 21, and with 45 s 17, against 11.
In both a new chat's line missed its 5 s. [Refusing early](../fixed/1520-a-deadline-that-moved.md) lost too.

**Where flows are what is short,** the line's own flows [no longer count](../../decisions/room-elsewhere.md#a-crash-at-peak) against the turns. Time and the backplane are as before.

**Mended in part.** The first lead is [built](../../decisions/waiting-pages.md): a page's streams wait in the client. A real shard now keeps its peak at three times its users, and half of it at eight to ten times, where it kept a tenth.
A little further on it still collapses, since listening, chats and new users' first streams then fill it.

**The rest of the cause,** traced on real daemons by a developer (a model). A page's hello that was held back on purpose made its tunnel seem stuck, which bought a heavy visit each second. Acknowledgements and listening went to heavy decoys too.
Each refused flow then started probes and a search for another tunnel, which kept the shard late enough to refuse the next.

**Fix.** [A cheap line](../../decisions/a-cheap-line.md). At ten times its users a real shard carries 75% of its peak.

**Cost.** A page in a long line hears of its relay's death up to 45 s late. After a refused flow, the user of a relay that rations seeks no other for 10 s. An echo on a small seat can take a second longer.

**Tests.** `SeatTest.APageStartsFewFlowsBeforeItsTurn`, `.WithNothingButAPage*` and `.RefusalsOfACrowdedRelay*`; `SmallSeat.ALineBuysNoSecondVisit*`; `SeatsTest.AUserWhoStaysAway*`.
