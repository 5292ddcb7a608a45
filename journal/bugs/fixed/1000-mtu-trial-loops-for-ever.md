# Bug 1000: one user's outage put a shard into an endless loop

**Found** by a tester (a model), on the programs of 0.5.0, with a profile whose kernel was set to Linux 6.1.

**Showed** with a decoy that has `tcp_mtu_probing=1`, after a user's link was down for 4.5 s in a download. One such flow in about twenty
kept a core busy for good, and every user of the shard lost their streams.

**Cause.** For a trial of a longer segment, `try_longer_segment` called `top_up` until the first unsent burst was long enough.
Linux 6.1 does not join bursts in ordinary sending, and that exception stood inside `top_up`, which so did nothing.

**Fix.** The exception stands in ordinary sending, and the trial's loop takes each burst once at most. No real 6.1 server was compared.
The other loops of `src/tcp` were read for the same mistake: each turn takes from a queue, or moves an offset or a timer on.

**Cost.** None.

**Test.** `tcp_test`: `EveryKernelJoinsShortBurstsForAnMtuTrial`, which never ends without the fix.
