# Bug 3961: idle connections use up a user's only decoy (fixed)

**Found by** the promise check, as 7 `silent_cut` in `lasting` 630638. The earlier runs of that part had no user with one decoy.

**How it shows.** That user's decoy is a site whose visitors load a page in a few seconds, and then leave the connection idle for 100 s. The client started 45 flows to it in 9 s, and then none for 98 s.
Streams of one byte stood still for a minute, and 217 new ones were refused after 45 s. The client went on saying `connected`. No byte was lost.

**Cause.** A flow plays its visit to the end, and two limits count an idle flow like a busy one.

| Limit | In the lab's case |
|---|---|
| 64 useful flows to one decoy | Not reached: it had 50 |
| No new flow while those that are open would fill the link for 5 s | It fits the record, in which flows began again when 14 were left open |

The second is inferred, since a client logs neither limit. In the client's model, with that site's profile, it held for 100 s and more at a time. The estimate of the link's rate fades with light traffic, there from 7.5 to 0.4 MB a second, and so fewer and fewer flows seem to fill it.

**A first attempt.** The second limit left out flows whose next record is over 3.2 s away. Each row is three seeds of 300 s in the model, under the check's load.

| Site | Whole streams; with the lead | Streams that stood for a minute; with the lead |
|---|---|---|
| The lab's `desktop` | 1,504 to 1,590; 1,616 to 1,639 | 0; 0 |
| Three calls, and then 100 s of idling | 266 to 280; the same | 13 to 15; the same |

So it helps, but the first limit remains: one such decoy gives a user 64 visits in 100 s. To go beyond that, or to close an idle connection early, would be unlike the site's visitors.

**Fix.** That attempt, and the client spreads its last places. It spares one for every 5 s that the decoy's mean visit lives, up to 32, and starts those evenly over that life. The limit of 96 flows in all is spread likewise.

**Cost.** Such a user's burst slows after 44 visits and not 64. Room stays as scarce as it was: in the test's 90 s, 314 streams were whole and none was refused or stood for 30 s, but 52 stood for 15 s. The promise check's run was not repeated.

**Test.** `IdleConnections.LeaveABusyUserRoomAtTheOnlyDecoy`, in which five streams stood for a minute.
