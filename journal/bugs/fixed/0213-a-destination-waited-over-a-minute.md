# Bug 213: the destination of a killed client waited for over a minute

**Found** by a model, by reading, when the promise check was given killed clients. No release had it.

**Showed** in a unit test as a reset 65 s after the client's last flow. No end of a stream may wait 60 s with no byte and no error.

**Cause.** The fix of bug 207 made a relay wait out a client's longest pause of 15 s, its 45 s of trying, and a margin. A relay cannot tell a killed client from one in an outage, so both promises cannot hold with that pause.

**Fix.** The pause is 10 s at most, and the relay waits 58 s.

**Cost.** An idle user whose only working decoys have visits of over 800 KB spends up to half as much data again: 1.1 Mbit/s for visits of 1.5 MB. Such a user also learns of a dead relay 5 s sooner (bug 72).

**Tests.** `SessionTest.AnAbandonedTunnelResetsItsDestinationsAndLeavesNothing`, and the part `ends` of the promise check.
