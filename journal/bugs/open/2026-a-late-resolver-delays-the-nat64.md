# Bug 2026: a late resolver costs minutes on a network with only IPv6 (open)

**Found by** a tester (a model), on the running programs.

**How it showed.** The resolver failed for 90 s. The client found the NAT64 357 s after it worked again.

**Cause.** The wait between queries grows sixfold, so that they show less (bug 1125).

**Fix.** None has been tried.

**Test.** None yet.
