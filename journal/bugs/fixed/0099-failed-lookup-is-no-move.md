# Bug 99: one failed round of AAAA lookups locked IPv6 users out

**Found** by an independent tester (a model) that tried the operator's tools by the guides.

**Showed** as every site `moved` to its IPv4 address alone. A user with only IPv6 took that bundle, and could never fetch another.

**Cause.** One `getaddrinfo` for both families succeeds if either does. `AI_ADDRCONFIG` did the same on a machine that had lost IPv6.

**Fix.** Each family is looked up by itself. Without a definite answer the listed addresses stand, and are checked; without a route they stand
unchecked. If kept addresses fail their check the whole site fails, because dropping them would lock the same users out whenever the operator's IPv6
is broken. A resolver that answers falsely that there is no record is still believed.

**Test.** `tests/lab/survey/`: `test_a_failed_lookup_is_no_move`.
