# Bug 13: a flow on which no relay spoke is reset, or hangs (open)

**Found by** the simulator. An independent tester (a model) showed the reset on the real programs, by cutting the backplane behind a grant and wiping the only tap.

**How it shows.** `late-owner`: a claim wins, the gate is wiped before anything is sent, and the relay's owner notice then ends the flow. `held-watch`: the gate is wiped and the relay dies, and the other taps hold the decoy's packets until the client gives up.

**Cause.** Only the gate knew whether one of the relay's packets had passed.

**Why no fix is possible.** Each case has a twin in which one packet did pass, and no node that is left can tell the two apart. To treat the twin as plain breaks P1. The model fails when a relay releases such a flow (`PATIENCE`), when a
tap ends a watch unasked (`INQUIRY`), and when it believes a wiped gate without the relay's word (`RELAYS_WORD`). The last was the product's behaviour until bug 3 was fixed, so `held-watch` has become more frequent: 19 flows for
872,223 handoffs under the simulator's overlapping faults. A wipe is always needed.

**Tests.** `OpenClaim.ALateOwnerNoticeLeavesAFlowPlainThatItsWipedGateLetGoOn` and `OpenClaim.AWatchEndsThoughItsGateAndItsRelayAreBothLost`, expected to fail.
