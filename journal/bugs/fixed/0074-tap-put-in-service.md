# Bug 74: a tap that a setting put in service knew none of the live flows

**Found by** two independent testers (models), of the taps and of the operator's tools, and by a reviewer (a model), by reading.

**How it showed.** After `observe_only` was turned off, or `clients` widened, `status` said `ready`. Routes moved onto the tap, and hundreds of the decoys' resets reached the censor.

**Cause.** An observing tap acknowledged notices and stored nothing. A change of `clients` started no catching up.

**Fix.** An observing tap is now like a draining one: it is no flow's gate, and keeps every other promise. New `clients` raise a generation in the tap's pongs, every node tells it its flows again, and it is `ready` by the rule of
[bug 3](../open/0003-wiped-tap-did-not-wait.md). It holds nothing back meanwhile, since its old clients are safe and the new ones are not yet routed over it. Taps and relays reload at different times, so a peer's word counts only under the same roster.

**Cost.** An observing tap that starts empty catches up like any other. For the moment in which nodes have different rosters, flows stay plain.

**Tests.** `Path.AnObserverIsNoGateButStoresWatchesAndSilencesOwnedFlows`, `Readiness.ATapThatIsGivenMoreClients*`, `HandoffTest.RuleDATapThatIsGivenOtherClients*`, and the simulator's fault `change-fleet`.
