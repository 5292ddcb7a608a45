# Bug 1614: a relay's cut of 10 s lost acknowledged bytes

**Found by** a tester (a model) that tried to break the tunnel's fixes.

**How it showed.** A busy server that wrote progress lines got 90 of 250 KB.

**Cause.** A spared stream kept the tunnel, so the relay took the client's reset of another stream for its program's own.

**Fix.** The client ends a stream that it has failed itself as `tunnel lost`, and the relay then keeps its bytes.

**Test.** `AbsenceTest.SoDoesASlowOneWhoseClientTookTheRelayForDead`.
