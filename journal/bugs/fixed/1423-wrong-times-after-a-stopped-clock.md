# Bug 1423: packets were early or late after a clock had stood still or drifted (fixed)

**Found by** the simulator, once listed as K19. At 6a96f1f1, with all kinds of fault and `--drift 0.0002`, these seeds show each kind that the final check of 0.5.0 had counted. None needs leases.

| Seed, flow | How it showed | Cause | Fix |
|---|---|---|---|
| 6000267, 239 | An ACK 1.5 ms after its segment | Copies that came while the relay's clock stood all got one time, so the decoy seemed near | A handshake stays plain if any clock steps during it |
| 6000166, 55; 6000373, 6 | A reset over 1 s late | Its due time was converted with the offset from after the stop | It is taken from the tap's own stamp |
| 6000066, 82 | Old timestamps on a plain flow | The woken relay took waiting strays for fresh | It drops those from the future, and the gate those over 80 ms old |
| 6000074, 118; 6000515, 282 | A reset sooner than the decoy's | The client's try came ahead of the first pong after an outage, in which the tap's clock had stood or drifted | While pongs are missing, a packet counts as having passed on its arrival |

**The wrong rule** was that a measured offset holds until the next pong.

A stop of 2 ms was also taken for drift, and each tap's offset then caught up at another time. The bound is now what two clocks can drift in the age of the pings, 0.5 to 1 ms.

**Cost.** Handshakes under way at a step stay plain, as `unknown_distance`. A Stray from a relay now has a `number`; taps of 0.5.0 ignore it, and its relays send 0.

**What is left** is in [bug 710](../open/0710-first-offset-behind-a-queue.md): a relay that starts beside a slow tap, and the timestamps of a flow that outlives a stop of under 60 ms.

**Tests.** `StoppedClock.*`, `BriefStop.*`, `Path.TheGateDropsAStrayThatHasWaitedAtARelay` and `Fleet.KeepsItsPromisesWhileClocksDriftAndStandStill`.
