# Bug 1953: after a 102, a relay's crash became a 520 that blamed the site

**Found by** a tester (a model), on the running programs.

**How it showed.** A site said `102 Processing`, and the relay was killed. curl got a whole 520, "The site reset the connection", and exited 0, 4 of 4.

**Cause.** The fix of bug 1726 took every failure of a stream for the site's reset.

**Fix.** Only `Ending::kReset` becomes an answer. Any other failure resets the program.

**Cost.** Java repeated such a request after a crash, until [bug 2020](2020-java-posts-twice-after-a-crash.md) was fixed.

**Test.** `Forwarder.OnlyTheSitesOwnResetBecomesAnAnswer`.
