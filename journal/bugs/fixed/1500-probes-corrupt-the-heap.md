# Bug 1500: a probe's threads corrupted the heap

**Found by** CI.

**How it showed.** `refractctl profile probe` aborted once with `malloc(): unaligned tcache chunk detected`, in `test_a_lost_keep_alive_is_not_taken_for_a_later_one_or_none`. A survey could die or hang in the same way.

**Cause.** `TrustStore::verify` is `const`, but fills a cache. Its header said to use it from one thread. `probe_limits` begins up to four handshakes at once on one store, and all miss that cache together.

**Fix.** The store has a mutex, so `const` now means safe to share. To give each probe its own store would have left the trap for the next caller.

The four programs then ran part of the lab's and the operator's tests under ThreadSanitizer. It reported this race, and two harmless kinds: single words that a tap's threads share with the kernel, and GCC 12's `atomic<shared_ptr>`.

**Test.** `TrustStore.ThreadsMayShareIt`. Without the fix its first run never ended.
