# Bug 251: a working idle client says `handshakes fail` where most hellos are cut

Found by an independent tester (a model) that tried to break the fix of bug 194, which probably made it worse.

**Showed** with the hellos to 25 of 30 decoys reset, as by a filter on names. Eight users said so 45 times in a minute, against 12 times before that fix, and sent twice as many packets into the filter.
No stream failed.

**Cause,** by reading. A failed handshake raises the suspicion of an outage. An idle tunnel's gaps are long enough for the next answer to take the failures back and wake the cut decoys.
Four failures with no flow open then set the state.

**Fix.** While some decoy works, the failure of one that did not is evidence of nothing: it changes no state, and makes no outage. That ends when a decoy that worked fails too, or 10 s after the first such failure with no word from a relay.
Plain visits to decoys off the station's routes come under the same rule.
In the lab, four users of each version side by side for an idle minute said `handshakes fail` 20 times before and never after, and sent 134 and 45 packets into the filter.

**Cost.** In a real outage the state waits for a working decoy to fail, or for those 10 s.

**Tests.** `WorkingSet.AnIdleClientThatIsServedDoesNotSayThatHandshakesFail` and `.ButSaysSoSoonOnceTheLastDecoysAreCutToo`.
