# Bug 805: an orphan was offered at every slice of a sweep

**Found** by tracing why the [design load](../../runs/design-load.md#the-fall) lost three quarters of its pages with a third of its relays.

**Cause.** A gate waited half of an orphan's age before it offered it again, which at first is no time at all. That was harmless at a tick, but a sweep calls for offers after each of its slices, and the default table has 109.
Each offer goes to another shard, which claims, and all but one are refused. The simulator's usual tables are one slice, and with few relays the repeats meet a shard that has claimed already.

**Fix.** The wait is at least half a ping interval, 7.5 ms. An offer that is lost or declined is thus repeated up to 15 ms later than before.

| 12 relays left of 18, and 3,882 successions | Before | After |
|---|---|---|
| Claims that gates refused | 13,650 | 412 |

**The model makes more of it than a machine would.** Its sweep takes no time, where a real slice takes about a millisecond, in which an idle shard's claim is back. It also charges a refused claim 400 µs, like a whole flow.
Both are left so. The gain on real machines, which had five refused claims for each that won, is not measured.

**Test.** `Sweep.AnOrphanIsNotOfferedAgainAtEverySlice`: 197 offers for 50 orphans before, and 50 now.
