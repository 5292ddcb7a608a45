# Bug 2026: a late resolver costs minutes on a network with only IPv6 (open)

**Found by** a tester (a model), on the running programs.

**How it showed.** The resolver failed for 90 s. The client found the NAT64 357 s after it worked again.

**Cause.** The wait between queries grows sixfold, so that they show less (bug 1125).

**Not fixed.** The fix of bug 1125 ends the queries after an answer, but not after silence. Shorter pauses would let a censor who drops this one name draw a steady stream of them, so they stay.

**Test.** `test_a_resolver_that_has_failed_twice_is_soon_asked_for_the_nat64_again` is the expected failure. To be short, it stops at the second pause, which is a minute.
