# Bug 2120: a shard miscounted its streams after some had given way

**Found by** a model, as a lead from reading. A developer (a model) showed it in a test.

**How it showed.** Four uploads gave way. If another stream ended before the client had heard, the shard counted 16 for 15, so it could shed or refuse too much. If one opened as they left, it counted 16 for 17, and a drain goes by that count.

**Cause.** The session guessed from each fall in the tunnel's count that one of those streams had left.

**Fix.** The tunnel marks them, and counts them itself.

**Cost.** None.

**Tests.** `AbsenceTest.StreamsThatOpenAsThoseThatGaveWayLeaveAreCounted` and the one after it.
