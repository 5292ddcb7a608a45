# Bug 1421: a relay whose clock had stood still made a wiped tap forget a living flow (fixed)

**Found by** the simulator: seeds 742057 (flow 98) and 741762 (flow 152) at 5c2af94f, with `--leases --drift 0.0002`, once listed as K18.

**How it showed.** A flow was reset with no cause. In the second run its client's later segments drew nothing: one tap passed them to the decoy, and the other silenced the decoy's resets. Had the way back crossed the first, the decoy would have been heard.

**Cause.** A relay's machine was paused with its clock. One of its flows ended meanwhile, and a new one took the ports. Then a tap was wiped. A tap that catches up tells two flows on the same ports apart by their ages, and the woken relay's ages lacked the pause. So its dead flow replaced the living one, whose owner was then refused.

**Fix.** A shard counts the time that its clock has lost, by the step that the taps' clocks show at the next pong, and adds it to every age. A restarted tap's clock shows no step, so that tap is told of flows only after another tap's pong, or after 80 ms.

**Options that lost.** To let an owned entry beat a closed notice fails in the second run, where the stale notice was an owner's. To add the lost time to the shard's `now` would reach every socket and timer.

**What is left.** If no other tap answers, as in a station with one, the ages stay short. The displaced flow then leaves a remnant, which silences its decoy ([bug 1424](1424-a-watch-erased-a-closed-entry.md)).

**Cost.** A restarted tap hears of flows up to 15 ms later, within the 240 ms that it listens anyway.

**The third seed,** 741840, had another cause. A tap that leases had left out was sent no watch, and refused the owner's notice for an ended flow on those ports. That ended with leases; [bug 806](0806-stale-entry-at-a-returning-tap.md) is its twin without them.

**Tests.** `StoppedClock.AWipedTapIsTold*` and `StoppedClock.SoIsAWipedGate`.
