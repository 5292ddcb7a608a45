# Bug 6231: a long stall on the way made the check measure a false pace

**Found by** a developer (a model), who logged each try of `decoy check` on an overloaded machine while tracing [bug 1865](../open/1865-bbr-at-163-percent.md).

**How it showed.** One try in 590 said that a server with BBR sends "at 135% of its pace". The next tries were sound, so the check passed. Three such tries alike would have refused the site.

**Cause.** The pace is the edge of the arrivals' lower hull that spans their middle, which takes it that some segment of the first half came on time. The link had stood still twice, until the thirteenth of twenty.

**Fix.** An edge is the sender's schedule only if four segments lie within an eighth of a gap of it. Otherwise a later edge is, or the try shows nothing.

**Cost.** On a path whose jitter is well over an eighth of a gap, 1 to 3 ms, more tries may show nothing. That was not measured.

**Test.** `StartupPace.IsNotMistakenThoughAStallLastsPastTheMiddle` has the arrivals that were seen.
