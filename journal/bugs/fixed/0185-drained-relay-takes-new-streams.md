# Bug 185: a relay that was called idle took new streams, and its restart cut them

**Found** by an independent tester (a model) that tested the operator's tools.

**Showed** with no fault: `drain` said that a relay was idle and could be stopped, its idle users then opened streams there, and the restart cut those of four users of four.

**Cause.** A client with no stream has no flow, so it has not heard "go away", and trusts its tunnel for 120 s. The draining relay served whatever came through a tunnel that it had.

**Fix.** A draining relay dials for no new stream, and ends it with "tunnel lost". The client takes that as "go away", and the stream, of which no byte has left, to a new tunnel.
Having `drain` wait for idle tunnels to lapse was rejected: every drain would take 150 s.

**Cost.** Such a stream waits for one more round trip and a new tunnel. Where the only relay drains, it waits up to 45 s for the `resume`.

**What cannot be fixed.** A 0.3.0 client has told its program "success" already and cannot move the stream, so it is served as before. To refuse it would turn a possible error into a sure one.

**Tests.** `SessionTest.ADrainingRelayDialsForNoNewStreamAndKeepsTheOldOnes` and `ClientTest.AStreamThatADrainingRelayTurnsAwayGoesToAnother`.
