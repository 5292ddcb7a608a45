# Bug 1702: a half-close hid a dead uplink from its program

**Found by** a tester (a model), on the running programs.

**How it showed.** A program half-closed 3 s into a lasting outage of its relay's uplink, and had no error 100 s later.

**Cause.** A destination that has answered our last data counts as slow, not silent. The kernel does not count the repeats of a bare FIN as data, so the last seemed answered.

**Fix.** A destination that lacks only the FIN has no such excuse. After the error the relay now also keeps the socket until that FIN is acknowledged, or a whole upload would end in a reset.

**Cost.** Such a socket is kept for up to 15 minutes, like one with undelivered bytes.

**Tests.** `TcpSocketTest.OneThatIgnoresAFinIsNot` and `UplinkTest.AFinAloneIsStillDeliveredAfterTheError`.
