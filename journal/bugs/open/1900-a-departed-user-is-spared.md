# Bug 1900: a departed user keeps a newcomer off a full relay (open, for 30 s)

**Found by** a tester (a model) that reran the case of [bug 924](../fixed/0924-departed-user-keeps-a-relay-full.md).

**How it showed.** The only user of a relay of 32 MB was killed with 480 stalled uploads. Two minutes later the relay held about 440 streams, and a new user opened 1 to 38 of 60.

**First guess.** Every silence of the taps, even of 80 ms, spared all absent users for 30 s anew. The fix of [bug 1705](../fixed/1705-a-failed-tap-sheds-present-users.md) removed that rule, but the case still fails. The new user opened, of 60:

| Tap's silences | First run, at once | Second run, at once | After 15 s | After 36 s |
|---|---|---|---|---|
| 0.15 s in every 20 s | 1 | 12 | 45 | 60 |
| None | 1 | 12 | 28 | 60 |

**Cause of what is left.** It is that fix's recorded cost. A shard that nobody has reached cannot tell an outage from its users' departure, and gives them 30 s from the first arrival. Later lulls do not renew that time, and it does not apply where other users kept arriving.

**What lost,** on paper. With no grace, the first user back from an outage would cost the others their uploads. Loss is worse than a refusal.

**Tests.** `AbsenceTest.OutagesThatRecurSpareNobodyWhoHadLeftBefore`. `.ANewcomerGetsTheRoomOfTheOnlyUser*` is expected to fail.
