# Bug 31: a new connection on an owned flow's ports loses SYNs (open)

**Found by** the simulator.

**How it shows.** A client that has forgotten a refracted flow opens a connection on the same ports. The owner answers with a challenge ACK, the client resets the old flow, and a later SYN passes. It loses two SYNs or 3 s at most.

**Cause.** A tap forwards no SYN of an owned flow (rule 9).

**Why no fix is possible.** A real SYN and the censor's forgery are the same packet. If it is forwarded, the decoy has no socket and accepts it, where an ordinary flow would draw a challenge ACK: that is bug 5.
To silence the SYN-ACK instead was tried by a reviewer (a model), and cost real connections their handshake. A server that still has the old socket loses the first SYN in the same way.
To refuse flows does not help either, since any flow that is taken over has ports that its client, or a NAT, may use again.

A tap that holds only the watch makes the other choice, which is [bug 215](0215-forged-syn-at-a-watching-tap.md).

That holds for today's code too. Taps now [tell each other](1382-reused-ports-at-another-tap.md) of a later connection, but only once its SYN has passed. The other place to decide is the SYN-ACK, and bug 215's second attempt found that the connection then loses as many SYNs there.

**Test.** `Path.ANewConnectionOnAnOwnedFlowsPortsLosesNoSyn`, expected to fail.
