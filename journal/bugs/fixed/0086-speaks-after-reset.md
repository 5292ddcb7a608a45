# Bug 86: a relay went on speaking after a tap had reset its client

**Found by** an independent tester (a model) that checked its record of requests against the promises.

**How it showed.** On split routes, with the backplane cut between one tap and one relay, the censor saw a bare RST and seconds later more data of the same connection, on 10 of 19 flows.

**Cause.** The client's tap did not hear the owner, closed the flow, and had another relay reset the client. Nobody told the gate, which still heard the owner.

**Fix.** A relay that answers a straggler first sends its headers to the group's other taps. The gate closes the flow if the segment belongs to it, and the owner is deposed at its next packet.
The RST leaves a decoy's round trip later. If that datagram is lost, the owner's next packet draws the client's own RST, which is a straggler too.

An owner that gave up whenever its client's tap fell silent would kill flows that now outlive a tap's full cut. To wait for the gate's answer would leave a dead gate's flows without their RST.

**What is left.** The gate is not told if the answering relay cannot reach it either.

**Cost.** One small datagram to each tap of the group for each straggler.

**Test.** `DeadFlowTest.ARelayThatResetsAClientFirstTellsTheOtherTaps` and `Path.AGateClosesAFlowWhoseClientAnotherTapHasReset`.
