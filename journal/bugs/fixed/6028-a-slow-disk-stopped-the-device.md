# Bug 6028: on a slow disk one lookup stopped the whole client

**Found by** a tester (a model), in 0.6.0.

**How it showed.** With 8 s for an fsync, a run's first lookup held a call up for 8 s.

**Cause.** The count of addresses was synced on the loop's thread.

**Fix.** `AddressCount` stores the first block at the start, and each next one ahead of time on another thread. Blocks are half as large, so `down` retires no more addresses than before.

**Cost.** A start waits for one fsync, and uses up 512 addresses. The loop still waits if 512 new names come within one fsync, or after a write has failed.

**Test.** `EachBlockIsStoredBeforeItIsAskedFor`
