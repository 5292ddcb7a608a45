# Bug 1422: a new connection waits behind an unused grant at a cut-off gate (open)

**Found by** the simulator: `--seed 3719000202 --lone --trace 332` at fecb33f6, once listed as K25.

**How it shows.** A gate was cut off for 9 s just behind a grant. The owner gave the flow up, and the client opened another connection on its ports. The decoy still had the old socket, and answered five SYNs with challenge ACKs. The gate dropped them, so the client could not reset that socket, and gave up.

**Cause.** Until a gate hears that its grant was used, it drops the decoy's packets but does not reset the decoy (rule C). This is [bug 336](0336-old-socket-behind-a-cut-tap.md) at the gate.

**Why it is open.** The gate sees the same packets whether the grant was used or not, and need not see the SYN. To pass them lets the decoy be heard. To reset the decoy ends a flow that would be plain if the gate were then wiped, so a forged SYN would break it. The first is a leak, and the second gives the censor a lever for a rarer loss. Neither was built.

**In the lab,** two refused flows of seed 776532 lost 2 and 8 packets when their route moved just after backplane loss. No capture was kept. By reading, a tap that had missed the release still sent the decoy's packets to the gate, over the lossy backplane: [bug 407](0407-watch-at-a-cut-off-tap.md).

**Test.** `Path.ACutOffGateWithAnUnusedGrantLetsANewConnectionEndTheOldSocket`, expected to fail.
