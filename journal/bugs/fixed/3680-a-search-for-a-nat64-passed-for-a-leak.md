# Bug 3680: a search for a NAT64 passed for a leak

**Found** by CI, in the package test of the arm64 client: `blocked_packets` was 3 in all four cases.

**Cause.** The test's fault. The host withheld its cores, two watches came late, and the IPv6-only client found no station for 0.4 s. It then asked its resolver for `ipv4only.arpa`, as documented. The lab's resolver is the blocked origin, so the censor counted the query and its two repeats.
A lab with untapped routes gives the same three packets every time. [Bug 1540](1540-the-check-could-not-see-a-direct-dial.md) had met this, and had left all lookups out of the promise check, but five tests still counted them.

**Fix.** The censor leaves out that one name, if it is asked over IPv6, and counts every other packet. That makes the promise check stricter, since a leaked name now fails it.

**Test.** `test_every_lookup_is_a_leak_but_the_search_for_a_nat64`.
