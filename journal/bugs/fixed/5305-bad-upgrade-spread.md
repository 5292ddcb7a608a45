# Bug 5305: `roll` spread a bad upgrade to every relay

**Found by** a tester (a model), who followed the guides on the real programs.

**How it showed.** Each relay came back with no uplink. The roll drained the last sound one, and exited with 0.

**Cause.** It counted the serving relays once, and took a relay's health for proof. An idle relay does not know that its uplink is dead, which only `relay swap` allowed for.

**Fix.** [One function](../../decisions/leaving-service.md) counts them before every step, and asks the same proof of a restarted relay as of a spare. No batch begins while a node that the roll has restarted is unfit.

**Cost.** A restarted node that fails for another reason stops the roll too, until it is mended, drained or removed. Every step asks every node, so one that does not answer adds 2 s to each.

**Test.** `Roll.SpreadsABadUpgradeNoFurtherThanItsFirstBatch` and `Roll.DrainsNoRelayWithoutAnotherThatServesNow`.
