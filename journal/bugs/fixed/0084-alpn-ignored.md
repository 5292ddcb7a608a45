# Bug 84: the client spoke invalid HTTP to a decoy that had changed its protocol

**Found by** an independent tester (a model) that tried conditions from other projects' bug reports.

**How it showed.** After a decoy turned HTTP/2 on or off, 51 of 51 plain flows sent it the wrong protocol, and drew an error.

**Cause.** A visit began in its profile's protocol. Nothing read the result of ALPN.

**Fix.** If the two differ, the client sends no request and no offer. It closes after the handshake, and the decoy rests as after a failed one. The decoys then logged no invalid opening in 17 flows.

A request in the agreed protocol would have had no recorded shape, and no room for an offer.

**Cost.** Such a decoy carries nothing until the client has its new profile, by another decoy or a new bundle. Before, a relay could still take those flows over.

**Test.** `ClientTest.SendsNoRequestToADecoyThatHasChangedItsProtocol`.
