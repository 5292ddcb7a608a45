# Bug 1361: a request that was given up arrived minutes later, beside its retry (open)

**Found by** a tester (a model), by reading. A test then showed it.

**How it showed.** A program sent a request on an open stream in an outage, waited 5 s and closed. Three minutes later the request arrived. On plain TCP, in the lab, it did not after 150 s.

**Cause.** Streams outlive an outage of 15 minutes. Linux gives a closed socket up after about 100 s.

**A fix that was undone** (18010d02). After 100 s of silence the client withdraws a stream whose program waited and then went within that silence. It holds the bytes back until the relay has acknowledged that notice, and the relay resets the stream behind what it has.
A relay with a gap ignores the notice, since it has acknowledged the bytes beyond. So does one of 0.5.0.

**What lost,** on paper. To drop all that a closed program has left would lose uploads that wanted no answer. To drop the bytes at the client could leave a gap whose acknowledgement had been lost.

**Why it was undone.** A close does not say whether its program still wants its bytes to arrive. The guess lost wanted ones in silence (bugs [1612](../fixed/1612-wanted-writes-are-withdrawn.md) and 1615), which is worse than a late request that plain TCP also brings for 100 s.

**Plain TCP,** in the lab, once each: the request arrived after outages of 30 and 60 s, and not after 90 or 150 s. So the proxy does worse only in outages of over a minute.

**Why no rule can do both.** A program that gives a request up writes, waits and closes. So does one that logs a line. The proxy gets the same bytes and the same FIN from both, at the same times, and must drop the one's and deliver the other's.
Where the proxy itself gives the error, the request does not arrive ([bug 1780](../fixed/1780-a-request-arrives-after-its-error.md)).

**Test,** expected to fail: `AbandonedUploads.ARequestThatWasGivenUp*`.
