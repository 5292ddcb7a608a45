# Bug 336: a new connection waits behind an old socket that a cut-off tap holds back (open)

**Found by** the simulator, once in 2.2 million handoffs under lone faults: seed 851888001404, flow 218, at b963709.

**How it shows.** A tap was cut off for 10.7 s. A new connection took the ports of an earlier tagged flow, whose decoy still had its socket. That socket refused five SYNs, and its answers were dropped, so the client could not reset it. The tap reset the decoy once it was back, but the client gave up first.

**Cause,** confirmed by the [sweeps](../../decisions/sweeps.md), where the earlier flow had been taken over and its decoy's answer had moved onto that tap. The tap had only that flow's watch, and so could neither pass the decoy's packets nor reset it. That is the clause `held-watch`, met by a later connection ([bug 13](0013-late-owner-and-held-watch.md)).

**Why it has no fix.** To pass the packet lets the decoy be heard if the earlier flow was taken over. To reset it ends that flow if it is plain and the SYN was forged, or is an old one's copy. The tap need not even see the SYN.

**Test.** `HeldWatch.ANewConnectionOnItsPortsHearsTheOldSocketThoughTheTapIsCutOff`, expected to fail. The seed replays only at a86ffd3 and before.
