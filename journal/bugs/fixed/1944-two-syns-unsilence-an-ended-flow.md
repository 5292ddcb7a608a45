# Bug 1944: two forged SYNs let an ended flow's decoy be heard

**Found by** a tester (a model), on the running programs.

**How it showed.** A user's link was out for 285 s. The censor sent two SYNs with different numbers on each flow's ports, and no ACK. The client's last segment then drew the decoy's reset.

**Cause.** A half-open connection answers a second SYN with a bare ACK. The fix of [bug 1604](../open/1604-a-syn-unsilences-an-expired-flow.md) took that for a new socket.

**Fix.** From the decoy's side, only data or a FIN shows a new socket.

**Cost.** That of bug 1604 grows a little. If a handshake's SYN crosses the client's tap and its ACK another, the new socket's bare ACKs no longer tell the first tap of it, so a relay still resets the old segment.

**Tests.** `OldSocket.NorDoesASecondThatTheDecoyAnswersWithABareAck` and `.TheDecoysDataOrFinShowsANewSocket`.
