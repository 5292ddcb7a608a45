# Bug 303: a scanner without HTTP/2 was reported as `handshakes fail`

**Found** by an independent tester (a model) that tried to break the fix of bug 131.

**Showed** behind a box whose root the computer trusts and which agrees only to HTTP/1.1, when every decoy speaks HTTP/2. The docs promise `intercepted`.

**Cause.** A flow that gets the other protocol than its profile's is closed with no request, and counted as a failed handshake. The certificates' lack of timestamps was looked at only after a visit.

**Fix.** That end is a setback of its own, and the certificates decide there too. Other failed handshakes do not look at them: they may have brought none, so what is known could be of another network.

**Test.** `RefreshTest.UnderTheSystemsRootsAScannerIsNamedThoughItSpeaksAnotherProtocol`. `SendsNoRequestToADecoyThatHasChangedItsProtocol` guards the other side.
