# Bug 301: behind a censor that freezes flows, users of only page and download sites get no page

**Open.** Found by an independent tester (a model) that tested the client. The client of 0.3.0 does the same.

**Showed** where every flow is frozen after 20 KB. Users of `news`, `files` or both got none of three fetches of 30 KB in 70 s. Users who also reach `app` or `photos` got all.

**Cause.** A visit's first request is the real one, and a GET has no room. In these visits the next waits for more of the answer than the censor lets through.

| Bytes of room upward, mean of 1,000 visits from the lab's libcurl profiles | Whole visit | Before a horizon of 20 KB |
|---|---|---|
| `files` | 1,155 | 0 |
| `news` | 561 | 7 |
| `app` | 33,093 | 16,119 |

**Why no scheduling can fix it.** A user of `files` can send no byte at all. One of `news` gets 42 bytes a second at six flows a second, so one TLS hello with a post-quantum key takes over half a minute, before any acknowledgement.
Writing sooner or more would be a visit that no real client makes, and the payload never changes a visit. What is left is a new channel in the first request's cookie, which is mostly taken by the offer. That is a change of protocol, and was not tried.

**Tried,** in the lab, each with no page.
- Relays sent no copies of the decoy's tickets, which compete for the little room downward.
- A freeze at 25 KB, which lets the first 16 KB record through. So room downward is not what lacks.
- The forecast credited `news` with 508 bytes upward before the horizon, and `app` with twice its room: a request that waits for nothing itself was counted, though one in front of it waits for ever.
  That is mended. Users of `news` now come to `no room`, where they had stayed in `little room`. Pages by `app` take as long as before.

**Tests.** `Client.StreamsOutliveAFreezeThoughThatDecoySetsNoCookie` is an expected failure. `Timeline.HasNoRoomBehindARequestThatWaitsForARecordPastTheHorizon` shows the forecast's error.

**Since [frames ride in the first cookie](../../decisions/small-offer.md)** such a user can send, if the site's cookies are over 150 bytes: `Client.StreamsOutliveAFreezeByTheCookies*`. The lab has not been run again. With no cookie the bug stays.
