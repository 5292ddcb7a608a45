# Bug 344: an end that was blocked in writing waited over a minute for its error

**Found by** an independent tester (a model) that checked a record of streams.

**How it showed.** An end was blocked in writing and had bytes that it did not read. As a destination it got its error 88 s after its client was killed, and as a program 76 s into an outage. With nothing unread, that takes 58 and 45 s.

**Cause.** Two waits added up: the tunnel was given up, and then its error waited 30 s for the reader to take the bytes before it.

**Fix.** For an end whose bytes the tunnel has no room for, the 30 s run once the tunnel has been silent for 15 s. From then its kernel is asked each second what it has taken, so a slow reader still gets every byte.
The time ends nothing until an error is due, and starts anew if the tunnel is heard again with no error.
If the other end has reset meanwhile, it runs on: after outages of 35 to 38 s, an independent tester (a model) saw 4 of 6 such writers lose their unread bytes at 45 s, and none before.

**What lost.** To count the outage against every reader. One that is not blocked in writing waits for nothing, and would only lose its bytes sooner.

**Cost.** A blocked writer that has read nothing for 30 s when its tunnel is given up loses the unread rest then, and not 30 s later. Its stream ends with an error either way.

**Tests.** `*.WhoIsBlockedInWritingWaitsNoMinute*` and the three after it, and `SessionTest.ADestinationThatIsBlockedInWritingIsResetAsSoon`.
