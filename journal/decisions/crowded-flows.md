# Flows that crowd each other out of a slow link

Subject: The client and the tunnel

**Problem.** Since the relay [never stops reading a download](read-ahead.md#the-second-design-start-narrow-and-never-pause), slow downloads on surveyed sites had got less through. The cause was not known.

The pages model showed nothing. It let an overloaded link carry more than it can, since a repeated packet took no time. That is mended for the model, but it still has no TCP timeouts, and still shows nothing.

In the lab, four users each fetched five files of 2.5 MB at once from surveyed sites, on 3 Mbit/s with 2% loss. The link could carry that in 36 s. Each row is one run, beside others on the same cores.

| | Seconds | MB on the wire |
|---|---|---|
| Before; again | 100 to 150; 115 to 150, which was the limit | 43 to 64; 49 to 62 |
| The relay never refills past its limit | 69 to 96 | 28 to 40 |
| The client's meter starts at the link's true rate | 69 to 93 | 26 to 41 |
| No room is ordered downward while 4 flows are 1 s behind; 8; 2 | 54 to 63; 56 to 73; 53 to 70 | 20 to 27; 24 to 30; 21 to 28 |
| **While 3 are, whose SYNs met a queue of 30 ms** | 59 to 81 | 24 to 33 |
| While 2 such are 600 ms behind | 64 to 78 | 27 to 31 |

**Cause.** The refill keeps more bytes in sight, and the client orders room for them at a rate that it overestimates. A flow that falls behind leaves the forecast, so another starts, and makes all of them later still.
The existing bound on open flows is for each decoy, and a surveyed station has ten.

**The rule** is in the client, so the relay still never pauses. It asks for a late SYN although that costs some of the gain, since a censor who throttles each flow makes flows late too, and more flows are then the cure.
Frozen flows are late as well. Where others' traffic delayed the SYNs, the rule doubled a page's time behind such a censor in the model, much as in [bug 226](../bugs/fixed/0226-frozen-flows-passed-for-a-slow-link.md). So it leaves out decoys whose flows are known to be broken.
A censor who throttles all flows on a path with such a queue was not tried.

Chromium's pages on the same link took as long as without the rule, for 2 to 9% less wire. In the model, pages and transfers on other links are unchanged.

**Tests.** `SlowLink.ALongBacklogDoesNotFillItWithFlows` and `ScarceRoom.FrozenFlowsWhoseSynsMetAQueueAreNoFullLink`.
