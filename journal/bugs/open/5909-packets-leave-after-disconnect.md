# Bug 5909: packets leave after Disconnect in an outage (open)

**Found by** a tester (a model), on the running programs.

**How it shows.** Four clients were disconnected while their network was cut. Once it was back, 45 packets left in 30 s, though the page says that nothing is sent until the user connects.

**Cause.** Closed sockets to decoys go on sending what they had queued.

**Not yet tried.** At a stop, reset a flow's socket that still has unacknowledged bytes. Whether a browser that quits does the same has to be checked first.

**No test yet.** It takes a capture in a lab.
