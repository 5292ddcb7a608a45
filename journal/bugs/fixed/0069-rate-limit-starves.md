# Bug 69: under the rate limit a new stream starved

**Found** by an independent tester (a model) that tested the system under stress.

**Showed** at 512 kbit/s beside 32 downloads: a new stream failed after 45 s.

**Cause.** Each of its steps waited for a turn of 64 KB for every other stream, whatever the rate.

**Fix.** The streams that wait share what the rate allows in 250 ms. That stream now takes 1.4 s. At first a lone stream had four such shares at once, since it queues again during its turn.

**Test.** `SessionTest.UnderTheRateLimitANewStreamIsServedBesideManyDownloads`.
