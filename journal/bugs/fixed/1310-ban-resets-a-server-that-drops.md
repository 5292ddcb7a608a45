# Bug 1310: a relay that the decoys ignored reset an upload whose server's kernel dropped bytes

**Found by** a tester (a model), on the running programs.

**How it showed.** As [bug 1223](1223-ban-resets-a-slow-upload.md), with a server that had lowered `SO_RCVBUF`. The program was reset after 100 s.

**Cause.** The relay's kernel then backs off in retransmissions, and only window probes were allowed for.

**Fix.** A destination that has answered the last retransmission is not silent.

**Cost.** When the uplink does die, such a stream hears of it up to 2 minutes later.

**Test.** `TcpSocketTest.SoIsOneWhoseKernelDropsWhatItHadOfferedRoomFor`.
