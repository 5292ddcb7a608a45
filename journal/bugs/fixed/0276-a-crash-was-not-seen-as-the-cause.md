# Bug 276: the promise check missed that a stream's own relay had crashed

**Found by** the promise check: two `lost` streams in `overlapping` 183481.

**How it showed.** The origin had four nameless connections from relay7, which lost power 5 s later. The client had four streams that failed, and the judge excused only two.

**Cause.** It asked that the relay had won one of the client's flows within 5 s of the latest. A tap had been cut off for 6.5 s, so relay7 had won none. But two older flows of its own were still open, and carried the destinations.

**Fix.** The relay must have had a flow of that client's that was open between the stream's start and the nameless connection's. That also excuses less: a recent flow that had ended no longer counts.

**Test.** `test_a_nameless_stream_is_excused_only_by_a_flow_that_could_have_opened_it`.
