# Bug 653: a relay lost track of a slow or silent tap's clock

**Found by** `refract-sim --leases --drift 0.0002`, as acknowledgements that came sooner than the decoy could answer. Two runs were traced. In both they came within half a second after a tap had been cut off or slow for about 7 s.

**Cause.** Two such clocks part by up to 2.8 ms in that time.

| The tap was | Then | State |
|---|---|---|
| Silent | The quickest pings from before the silence still set the offset for half a second after it. | Mended: they count for less by a thousandth of their age. Seeds 1029, 2000 and 2050 had 8 such flows, and have none. |
| Slow in one direction | Pings bound the offset on one side only, so it does not follow a drift to the other. | Mended, as below. That this made the traced flows early is inferred. |

**The rate.** A relay measures the two clocks' rates while the backplane is calm, and carries the offset on by that. It takes the least rate that two pings a minute or two apart prove, each with half its round trip as its error.
A best guess would turn noise into drift: 50 µs over 8 s is 0.75 ms after two minutes behind a queue.

**At a drift of 5%** the offset is wrong by tens of milliseconds all the time. With no leases and no fault, `--drift 0.05 --faults none --runs 6` has 1,050 early flows in 2,424 handoffs, one failed stream, and four that were dialled twice.
The stream of seed 50015 that never ended was in a run whose relays refused 165 flows for their timing. Given longer, it failed after 111 s. So a tenth is the limit for P1, and not for service.

**Tests.** `TapClockTest.IsRightAtTheFirstPongAfterASilence` and `TapClockTest.FollowsAClockThatDriftsBehindAQueue`.
