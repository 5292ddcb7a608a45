# Bug 5002: an upload was cut if a site that had half-closed paused for 15 minutes (fixed)

**Found by** a tester (a model), in records of streams.

**How it showed.** With no fault, three of four uploads lost their ends, and their programs saw clean ends. Plain TCP lost none.

**Cause.** The fix of [bug 3964](3964-a-fin-became-a-reset-after-an-outage.md) set `TCP_USER_TIMEOUT` as soon as both sides had finished. That option also limits a shut window.

**Fix.** The option is set only while an answer is overdue, and never behind a shut window. See [the decision](../../decisions/a-socket-through-an-outage.md).

**Test.** `OutageTest.AShutWindowIsNoSilence`, which shortens the relay's patience to 6 s.
