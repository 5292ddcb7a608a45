# Bug 1228: a short outage of the relay's uplink is blamed on the site

**Found by** a tester (a model), on the running programs, while trying to break the fix of bug 933.

**How it showed.** The uplink was dead for 5 s. A sound site's name, asked for in that time, got SOCKS 4, where it used to get SOCKS 1.

**Cause.** A failed lookup is blamed on the site once the resolver has answered for a decoy's name. That answer may be to a later try, sent after the outage.

**Fix.** One unanswered lookup says nothing of the name. Once the resolver and the way out have answered after that failure, the name is asked for again, and only a second failure is the site's.
A dial with its lookups ends within 40 s, since a client waits 45. Comparing the order of the two results would not do: the lookup's last try may have been lost and not yet timed out.

**Cost.** A name whose servers are silent gets its error after two lookups, about 14 s in place of 7 with one resolver. A second outage that swallows the whole second lookup can still be blamed on the site.

**Tests.** `UplinkTest.ALookupThatWasLostInABlipIsNotBlamedOnTheSite`, `.ASilentNameIsAskedForTwiceAndThenBlamed` and `DialerTest.ADialWithTwoLookups*`.
