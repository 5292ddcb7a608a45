# Bug 430: dead withdrawn sites delay the first page after a short absence of the relay

**Fixed.** Found by an independent tester (a model) that tried to break the fix of [bug 428](0428-withdrawn-site-lost-its-starter.md), which caused it. That fix stays, since its lock-out was worse.

**Showed** for a user who reached none of a bundle's eleven sites. The next bundle, given by hand, withdrew ten and added one that works, and the relay was away for that run's first 10 to 20 s.
In the lab the first page came 21 s after its return at the median, and 3.5 s before that fix (20 runs each). One user had none after 42 s.

**Cause**, as read from the code. Withdrawn sites now keep their starters, so each new round of the search brought them back level with the listed ones. They spend the kind's prompt trials, and the listed site waits out the pause.

**Tried.** A bare `WorkingSet` with made-up failures did not show it. The whole client in virtual time does. There, `unlikeliness` was made to rank withdrawn sites that never worked behind listed ones, in two ways.
Seconds from the end of 15 s of refusals to the first page, for 12 users:

| | Sites of one kind | Of three kinds |
|---|---|---|
| As it is | 16 to 84 | 21 to 61 |
| With 428's line in `drop_failing` undone | 16 to 21 | 1 to 21, half within 6 |
| Behind those that have failed as often (a key before `is_excused`) | 16 to 26 | 20 to 21 |
| Behind all listed ones (the first key) | 2 to 16 | 16 to 26 |

Both ways cut the long waits, but with three kinds neither brings back the prompt pages. The second may also keep a withdrawn site from its turn while listed ones fail, which would be bug 428 again.
Neither was run in the lab or through all the tests, for lack of time, so neither was kept.

**Fix.** Being withdrawn was the wrong mark. The dead sites could not be reached while the listed one answered, so the station's absence [cannot excuse them](../../decisions/blame.md). Such a decoy now sits out the rounds of two minutes,
and still gets the turn of a kind's last member. Seconds to the first page, or for three kinds to the first relay, for 12 users of whose 12 sites 11 are blocked:

| | Refused for | Before: mean, most | After |
|---|---|---|---|
| One kind, as above | 15 s | 58, 85 | 3.9, 17 |
| Three kinds | 15 s | 41, 70 | 8.6, 20 |
| | 60 s | 32, 100 | 9.3, 14 |
| | 400 s | 131, 265 | 9.2, 14 |

**Cost.** With no station and 40 of 48 decoys blocked, one that is freed and leads to a station is found after 118 s in the mean, where it took 54. The longest wait is 4 minutes in both.

**Tests.** `WorkingSet.DeadWithdrawnSitesDoNotDelayTheFirstPage`, `.BlockedDecoysDoNotKeepOneThatAnswersFromItsTurn` and, against the opposite mistake, `.ButABlockedDecoyIsFoundOnceItIsFree`.
