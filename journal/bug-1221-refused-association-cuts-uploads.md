# Bug 1221: a refused UDP association made finished uploads give way

**Found by** a tester (a model), on the running programs, while trying to break the fix of bug 923.

**How it showed.** Twelve programs had uploaded to a server that paused, and had closed. A 65th association was refused, and the client reset those uploads, though that freed nothing for it.

**Cause.** The client blamed stalled uploads for any refusal at a limit. Associations have a limit of their own.

**Fix.** Only a refused TCP stream counts.

**Cost.** Where such uploads do fill a relay's low `streams_per_tunnel`, associations are refused until a TCP stream has been.

**Left.** A relay refuses a TCP stream with the same code for a dead resolver or a lack of ports, so those still make such uploads give way. A code of their own is a change of protocol.

**Tests.** `AbandonedUploads.NoneGivesWayToARefusedAssociation`. `NoneGivesWayToARelaysPassingLackOfPorts` is expected to fail.
