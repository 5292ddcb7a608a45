# Bug 4000: a new user with one heavy decoy spends the search's budget on a full station (open)

**Found by** a developer (a model). Such a user was still not in over 100 s after there was room.

**Cause.** A refused flow is a whole plain visit. A search that has never met a station has [half an idle budget](../../decisions/idle-budget.md), and may spend an hour of it at once, which is about 42 MB.
After that each try waits until one visit has been paid off: 85 s for each megabyte. [Bug 308](0308-refusals-spent-a-new-users-decoys.md) is the wait that the search's pace causes before then.

Seconds from the station's having room to the first page, in virtual time, for four users with one decoy whose programs keep trying:

| The largest visit | Full for 1 min | 2 min | 3 min | 5 min | 10 min |
|---|---|---|---|---|---|
| 0.4 MB | 2 to 3 | 0 to 3 | 2 to 3 | 1 to 2 | 0 to 3 |
| 1.2 MB | 1 to 3 | 0 to 1 | 1 to 61 | 21 to 97 | 13 to 82 |
| 2.5 MB | 0 to 3 | 3 to 127 | 9 to 111 | 15 to 145 | 11 to 153 |

The first sighting left no record, so only its likeness ties it to this cause.

**Not fixed.** The client [cannot tell a full station from none](1528-the-wrong-cause-is-named.md), and a try every 3 s would cost such a user gigabytes an hour. A higher `--idle-budget` puts the wait off.

**Test.** `WorkingSet.ANewUserWithOneHeavyDecoyKeepsTryingAFullStation` is the expected failure. With ten times the budget its user does keep trying.
