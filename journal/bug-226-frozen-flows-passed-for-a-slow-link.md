# Bug 226: a censor who freezes flows passed for a slow link

**Found** by an independent tester (a model) that tried to break the fix of bug 152.

**Showed** where every flow is frozen after 20 KB: 10 of 12 fetches of 50 KB, six at a time, were not there after 100 s. Before that fix such a page took 23 s. `test_pressure.py` failed too.

**Cause.** Frozen flows still counted as due, and the first bytes of new ones kept a trickle coming, which is how a slow link looked. The client then kept to few flows and waited long for each,
so it never again saw the rate that would have ended the mistake.

**Fix.** On a slow link bytes come late, and behind such a censor on time or never. So a tenth of a span's bytes must have come over 300 ms and a round trip behind their visit's plan.

| In the lab, one run each | Frozen: fetches that failed, and the median page | At 128 kbit/s: of 24 streams, silent for 60 s |
|---|---|---|
| Before | 10 of 12 | 1 (0 in two earlier runs) |
| Only late flows count as due | 0 of 36, 19 s | 3 |
| A third of the bytes must be late | 0 of 36, 21 s | 4 |
| A tenth (kept) | 0 of 42, 20 s | 3 |

**Cost.** A slow link seems to be found later: see the last column, where before bug 152's fix it was 21. Those runs shared their cores with another lab, and the difference was not traced.

**Tests.** `ScarceRoom.ACensorWhoFreezesFlowsIsNoSlowLink` (33 s without the fix, 6 s with it) and `LinkMetersTest.NorAreTheyWhenNewOnesKeepBytesComing`.
