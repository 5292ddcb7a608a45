# Bug 226: a censor who freezes flows passed for a slow link

**Found** by an independent tester (a model) that tried to break the fix of bug 152.

**Showed** where every flow is frozen after 20 KB: 10 of 12 fetches of 50 KB, six at a time, were not there after 100 s. Before that fix such a page took 23 s. `test_pressure.py` failed too.

**Cause.** Frozen flows still counted as due, and the first bytes of new ones kept a trickle coming, which is how a slow link looked. The client then kept to few flows and waited long for each,
so it never again saw the rate that would have ended the mistake.

**Tried.** On a slow link bytes come late, and behind such a censor on time or never. So a share of the bytes had to be over 300 ms behind their visit's plan. That cured clean links (below).
But a second tester (a model) added 3% loss, whose repeated bytes are late too, and 18 of 18 fetches failed again. It also cost most of the gain on slow links.

| In the lab, one run each | Frozen: fetches that failed, and the median page | At 128 kbit/s: of 24 streams, silent for 60 s |
|---|---|---|
| Before | 10 of 12 | 1 (0 in two earlier runs) |
| Only late flows count as due | 0 of 36, 19 s | 3 |
| A third of the bytes must be late | 0 of 36, 21 s | 4 |
| A tenth | 0 of 42, 20 s | 3, and 7 in a second run |

**Fix.** The client's part of bug 152's fix is undone, and the tunnel's part stays. Service behind a censor matters more than at 128 kbit/s.

**Cost.** Bug 152 is as with the tunnel's part alone: 5 of 24 streams were silent for a minute, where 21 were with neither.

**Test.** `ScarceRoom.ACensorWhoFreezesFlowsIsNoSlowLink` (33 s with the client's part, 6 s without).
