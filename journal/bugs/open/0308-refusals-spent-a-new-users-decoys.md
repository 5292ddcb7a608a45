# Bug 308: a few seconds of refusals spent a new user's decoys

**Much eased for refusals of up to about 10 s, and open for longer ones.** Found by an independent tester (a model) that tested the client.

**Showed** with 48 decoys of which a tenth work. If the station took no flow in a user's first 5 or 10 s, the first page came 14 to over 70 s after it was back. Some users reached `no room`.

**Cause.** The search tries the whole bundle within seconds, and held each plain visit against its decoy. After that it tried one in 32 round trips, mostly the same few.

**Fix.** Until some decoy has worked, a failure may be the station's. So all failures are excused when the search runs out, and once more at the first proof. An excused decoy is tried after the untried ones, and
does not bring the first round's pace back. Such a client halves its pace after a third of its decoys, where others do after four tries.

Seconds to the first page in the model, at the median and the 90th percentile, for 40 users before and 20 after:

| Refused for | Before | After |
|---|---|---|
| 2 s | 1.4, 34 | 1.1, 2.5 |
| 5 s | 36, 57 | 5.5, 8.8 |
| 10 s | 30, 53 | 2.3, 6.2 |
| 30 s | 14, 41 | 11, 45 |

In the lab, after 10 s of refusals, eight users had their page after 2.5 to 27 s, 9 at the median. Before it was 17 s at best, and three had none in 70 s. New users needed 2 to 9 s.

**What is open.** After half a minute the tries are 32 round trips apart, as they must be where there is no station, and about ten are needed. The client cannot tell the two cases apart, so a shorter wait costs every
client without a station more visits. Halving the pace only after half of the decoys was built: it did no better after 30 s, and broke the limit of `TheSearchSlowsDownWhereNothingWorks`.

**Strict turns.** At the slowest pace the best openers used to get most tries. Now the decoys take turns, which halves the longest waits. For 20 users, as the mean and the longest:

| Refused for | Before | After |
|---|---|---|
| 30 s | 21, 108 | 15, 45 |
| 60 s | 41, 132 | 24, 68 |

Turns from the fourth failure on made 10 s of refusals worse, 12.8 s in the mean against 4.8, most likely since the first relay was then often met by a decoy with little room.

**Why the rest has no fix.** A refused flow is a plain visit by design (P4), so until one is taken over a client sees the same as with no station. There it may make 26 visits a minute, and each tries one decoy.
The test's user has one working decoy of 48 and wants a page in 10 s. Even a whole minute's visits in those 10 s would try only half of them. A sooner page can only be bought with more visits by every client that has no station.

**Cost.** A client with no station whose programs keep trying makes 93 visits in its first minute, where it made 69, and 262 in ten minutes, where it made 230. A new user whose first tries fail repeats those once, for kinds of which none works.

**Tests.** `WorkingSet.RefusalsAtANewUsersStartCostItNoDecoy`, `TheFirstDecoyThatWorksExcusesThoseThatWereRefusedBeforeIt` and, against the opposite mistake, `WithNoStationTheRoundsOfTheSearchGrowSlow`.
`ANewUserIsServedSoonAfterAMinuteOfRefusals` is a strict expected failure.

**Tried again:** a search that never slows its pace. A client with no station then made 182 visits in its first minute and 91 in the second, and the test's user still had no page in 10 s.
