# Bug 1780: a request arrived after its program had been reset

**Found by** a developer (a model), with a test for the fix of bug 1611, and then on the running programs.

**How it showed.** A program sent a request as its relay was cut off for 10 s, and was reset after 3.9 s. The request arrived after 11.2 s, when a browser would have repeated it. Plain TCP sends nothing after an error.

**Cause.** The flows that tell a relay of a lost tunnel, or that carry another stream's spared upload, also carry what failed streams still hold.

**Fix.** The client withdraws the stream as it resets a program that is surely there, as it does a stranded one. The relay takes a withdrawal for a lost tunnel, and not for the program's own reset, or bug 1614 would be back.

**Cost.** Such a program's last writes no longer arrive.

**Left.** A program that has read no byte may be one that writes, sleeps and closes. One that has half-closed may be a forwarder whose own program has closed. So their bytes still go. So do those of a stream with a gap, and any to a relay of 0.5.0. That is part of [bug 1361](../open/1361-given-up-request-arrives-late.md).

**Tried for the rest.** The client withdrew the bytes of every program that it reset. The first request then no longer arrived, but a writer's and a forwarder's wanted lines were lost in silence, and both their tests failed.
Until the reset these programs do the same, and after it their sockets can no longer be seen. So no rule can serve both.

**Fixed** by [the two rules](../../decisions/final-errors.md). A cut draws no error, so nothing is withdrawn. Where the client does give one, it drops the bytes that it holds.

**Tests.** `AbandonedUploads.ARequestInACutArrives*`, `AbandonedUploads.AtTheCap*`, `Discard.*`.
