# Bug 1604: a forged SYN lets an expired flow's decoy be heard (open)

**Found by** a tester (a model) that tried to break the taps' fixes.

**How it showed.** A user's link was out for 285 s. The censor then sent a SYN on each flow's ports, and the client's last segment again. The decoy's reset reached the censor on 15 of 16 flows, and on none without the SYN.

**Cause, by reading.** The SYN marks the entry as superseded, so the tap takes what follows for another connection's.

After 470 s the earlier build kept the decoy silent, so the fixes of bugs 32 and 1382 widened this. It has had no fix or test yet.
