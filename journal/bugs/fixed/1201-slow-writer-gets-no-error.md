# Bug 1201: a slow writer got no error after a crash

**Found by** a tester (a model) that tried to break the proxy's fixes.

**How it showed.** A program left 250 KB unread, and wrote a line a second. Its relay was killed, and 75 s later it had no error. 0.5.0 gave one after 31 s.

**Cause.** The first fix of [bug 1163](1163-paused-program-loses-bytes.md) waited 15 minutes for anyone who had written under 32 KB.

**Fix.** After 30 s without reading, what it has sent is dropped once. Any further byte brings the error, as a write does on plain TCP. A first try looked only at the socket, and missed the bytes that a lost tunnel still takes.

To give the error for any byte at all would cost a paused HTTP/2 reader its data, for one frame that it had sent.

**Test.** `StreamEndTest.SoDoesOneThatWritesALineASecondAndNeverReads` and `.SoDoesOneWhoseLinesALostTunnelStillTakes`.
