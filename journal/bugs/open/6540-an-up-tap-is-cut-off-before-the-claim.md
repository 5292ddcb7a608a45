# Bug 6540: a flow is given up after its up tap was cut off between watch and claim (open)

**Found by** the simulator, in a campaign of [kept flights](../../decisions/kept-flights.md#campaigns): "P2 a refracted flow died without cause", on flow 42 of seed 635152, once in 460 runs. Another developer (a model) traced it on that day's build. The seed no longer meets it.

**How it showed.**

| Second | Event |
|---|---|
| 1.439 | All three taps have answered the watch, which came just behind the flight |
| 1.545 | The up tap is cut off from the backplane, for 11.7 s |
| 1.557 | The claim wins at the gate, which is another tap. The up tap never hears of that |
| 2.1 to 12.6 | It passes the client's five tries to the decoy. The gate silences the decoy's resets, and the relay gets none of those bytes |
| 13.2 | The tap is back, and has the flow restored |
| 23.8 | The backplane loses the client's next try, by chance |
| 31.8 | The client gives up. The owner answers its FIN, and the flow ends normally |

No decoy was heard, and no byte was lost.

**Cause.** As in [bug 540](0540-client-waits-behind-a-cut-off-up-tap.md), nothing that a client sends behind a cut-off tap reaches its owner, and TCP's tries thin out meanwhile. The kept flight only let this flow get as far as a claim.

The judge excuses a flow that met an outage and then lost every try by chance. It learns of an outage from a dropped packet or datagram, and this tap passed the packets on. That is probably why it named no clause. It was left as strict as it is.

**Test.** None stages it. That of bug 540 has the same silence, with a cut that lasts.
