# Bug 1361: a request that was given up arrived minutes later, beside its retry

**Found by** a tester (a model), by reading. A test then showed it.

**How it showed.** A program sent a request on an open stream in an outage, waited 5 s and closed. Three minutes later the request arrived. On plain TCP, in the lab, it did not after 150 s.

**Cause.** Streams outlive an outage of 15 minutes. Linux gives a closed socket up after about 100 s.

**Fix.** After 100 s of silence the client withdraws a stream whose program waited and then went within that silence. It holds the bytes back until the relay has acknowledged that notice, and the relay resets the stream behind what it has.
A relay with a gap ignores the notice, since it has acknowledged the bytes beyond. So does one of 0.5.0.

**What lost,** on paper. To drop all that a closed program has left would lose uploads that wanted no answer. To drop the bytes at the client could leave a gap whose acknowledgement had been lost.

**Cost.** A program that wants no answer, and yet lingers for a second before it closes, loses its last bytes in such an outage, as on plain TCP. One that half-closes at once and gives up later is not recognised, and its request still arrives.

**Tests.** `AbandonedUploads.ARequestThatWasGivenUp*` and the two after it, and `Withdrawal.*`.
