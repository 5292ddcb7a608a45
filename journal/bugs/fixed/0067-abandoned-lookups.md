# Bug 67: one user's abandoned lookups made other users' names fail

**Found by** an independent tester (a model) that put relays under stress.

**How it showed.** While one client opened and dropped 1,500 streams a second to names that drew no answer, 34 to 42% of another user's good names failed.

**Cause.** A query outlives its stream, so no tunnel's limit bounded it. At 16,384 names, open or answered, the resolver refused every new one.

**Fix.** Only open queries count toward the bound, and when it is reached those that nobody waits for are dropped. c-ares can cancel only a whole channel, so the one with the most such queries
is cancelled, and its other queries are asked again. With the same load, 0 of 191 good names failed.

Charging queries to their tunnel would have let a few dozen tunnels fill the table all the same.

**Cost.** While the table is full, a wanted query may be asked again. Over 8,192 wanted at once on one shard can still be refused.

**Test.** `ResolverTest.AbandonedLookupsMakeRoomForThoseThatAreWanted`.
