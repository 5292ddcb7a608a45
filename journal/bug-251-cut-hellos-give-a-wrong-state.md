# Bug 251: a working idle client says `handshakes fail` where most hellos are cut

**Open.** Found by an independent tester (a model) that tried to break the fix of bug 194, which probably made it worse.

**Showed** with the hellos to 25 of 30 decoys reset, as by a filter on names. Eight users said so 45 times in a minute, against 12 times before that fix, and sent twice as many packets into the filter.
No stream failed.

**Cause,** by reading. A failed handshake raises the suspicion of an outage. An idle tunnel's gaps are long enough for the next answer to take the failures back and wake the cut decoys.
Four failures with no flow open then set the state.

**Not tried yet.** The state should not change while the tunnel's last answer is recent.

**Test.** `WorkingSet.AnIdleClientThatIsServedDoesNotSayThatHandshakesFail`, a strict expected failure.
