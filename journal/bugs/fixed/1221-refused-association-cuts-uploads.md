# Bug 1221: a refused UDP association made finished uploads give way

**Found by** a tester (a model), on the running programs, while trying to break the fix of bug 923.

**How it showed.** Twelve programs had uploaded to a server that paused, and had closed. A 65th association was refused, and the client reset those uploads, though that freed nothing for it.

**Cause.** The client blamed stalled uploads for any refusal at a limit. Associations have a limit of their own.

**First fix.** Only a refused TCP stream counted. But a relay gave the same code for a dead resolver or a lack of ports.

**Fix.** The client no longer guesses. It says that a program has gone, and the relay, which knows its limits and sees the destination read, [lets uploads give way](../../decisions/tunnel-says-what-it-knows.md).
A dead resolver and a lack of ports have codes of their own, and for the second the client tries another relay.

**Cost.** With a relay of 0.5.0 no upload gives way, so [bug 923](0923-abandoned-uploads-fill-the-tunnel.md) stays until that is upgraded.

**Tests.** `AbandonedUploads.NoneGivesWayToARefusal`, `AbsenceTest.TheOldestAbandonedUploads*` and the one after it, and `Portless.*`.
