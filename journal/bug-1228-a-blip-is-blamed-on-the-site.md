# Bug 1228: a short outage of the relay's uplink is blamed on the site

**Found by** a tester (a model), on the running programs, while trying to break the fix of bug 933.

**How it showed.** The uplink was dead for 5 s. A sound site's name, asked for in that time, got SOCKS 4, where it used to get SOCKS 1.

**Cause.** A failed lookup is blamed on the site once the resolver has answered for a decoy's name. That answer may be to a later try, sent after the outage.

**Not fixed.** The order of the two results does not tell, since the lookup's last try may have been lost and not yet timed out. The name should be asked for again once the resolver has passed its test,
within the 45 s that a client waits. That was not built.

**Test.** `UplinkTest.ALookupThatWasLostInABlipIsNotBlamedOnTheSite` is expected to fail.
