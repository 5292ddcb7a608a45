# Bug 2201: stalled uploads give way for a stream that is refused anyway

**Found by** a tester (a model), on the running programs, as the rest of bug 2121.

**How it showed.** A user had 16 closed, stalled uploads of 300 KB, and `max_megabytes` was lowered to 1. One new stream had five of them reset, and was refused. It ran once before that fix and once after, alike.

**Cause.** `Session::update_gauges` counts every stalled upload as able to give way, though a user keeps eleven. The memory that cannot be freed is also counted without buffers.

**Fixed** by deleting the list of users whose stalled uploads could give way for memory or descriptors ([the decision](../../decisions/final-errors.md#uploads-that-gave-way)). The newcomer is refused.

**Tests.** `AbsenceTest.NoUploadGivesWayToItsOwnUserInAFullShard`, `AbsenceTest.ButNotForAnotherUser*`.
