# Bug 6121: relays that have never heard a dead warden leave no witness (open)

**Found by** reading, as what the fix of [bug 5101](../fixed/5101-a-dead-warden-left-no-witness.md) left. It seems to have stopped one lab's start in ten, when four started at once on four cores: one tap stayed unready, and the lab starts its warden only after its taps.

**How it shows.** The warden is down, and over half of the relays' machines have booted in the last 270 s. A tap that starts empty then finds no witness until that time is over, and drops old connections to decoys. With no warden in the fleet it is ready at once.

**Cause.** No node that runs knows whether the warden had closed the witness's link, so that it has missed flows. To trust it could break P1.

**Lead.** The word could go to disk, if a shard reported a doubt only once another thread had synced it. Each closing would wait for that.

**Test.** `Warden.WhenDeadLeavesAWitnessThoughTheRelaysMachinesReboot`, expected to fail.
