# Bug 1162: one who was blocked in writing waited 15 minutes for its error

**Found by** the test of random endings, when it first played its stories by `--direct`.

**How it showed.** Under Wine, a direct site that only wrote heard nothing for two minutes of its program's reset. The same rule serves programs on Windows, and destinations.

**Cause.** A writer counted as blocked once 32 KB of its bytes were unread. But `ss` showed a shut window behind only 19 KB: the rest of a large segment, which still took 96 KB of the socket's memory.

**Fix.** When 30 s have passed, such a rest is read and dropped, since it can go nowhere. A writer that was blocked then sends more at once.

**Test.** `StreamEndTest.SoDoesOneWhoseWindowIsShutBehindAFewBytes`, and story 41 of `test_random_streams_end_as_they_do_directly`.
