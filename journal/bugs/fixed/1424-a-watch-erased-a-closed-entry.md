# Bug 1424: a watch erased a closed flow's entry, and its decoy was heard (fixed)

**Found by** the simulator, with all kinds of fault and drifting clocks: seed 6000419, flow 334, while bug 1423 was being mended.

**How it showed.** A flow died with its gate before the decoy had been reset. A relay that had stood still for 2.4 s then woke, found the hello of an earlier connection on those ports in its queue, and sent a watch and a release. A second later the client heard the decoy's retransmissions.

**Cause.** A younger watch replaces a closed entry, and nothing was kept of that. A watch does not show that the decoy has given up its old socket: it may be stale, and a censor can cause one with a forged SYN and a tag.

**Fix.** An entry that is replaced leaves a remnant, unless a tap has seen the decoy accept another connection. Remnants now also count while another flow has the entry, until such a SYN-ACK. And a relay starts no watch for a hello that seems to come from the future.

**Cost.** A decoy's packet on a tagged flow reads one more cache line, as other packets of that decoy already did.

**Tests.** `OldSocket.ItIsNotHeardThoughAWatchHasTakenItsEntry` and `StoppedClock.AHelloThatCameMeanwhileStartsNoWatch`.
