# Bug 87: some dead flows were never reset

**Found by** an independent tester (a model) that tested the taps, and for a removed gate by a reviewer (a model), by reading.

**How it showed.** With a tap's daemon stopped and a relay killed, 49 of 49 refracted flows went unanswered for 45 s, although another relay was up.

**Cause.** Only the daemon chose the spare relay that answers for a dead one, and the dead one was the spare. Apart from that, a relay whose fleet file no longer listed a gate kept that gate's flows, with nowhere to send their packets.

**Fix.** The data path makes the sender of a ping the spare whenever the present one is not prompt. The daemon still picks a near one while it runs. At a reload, a relay gives up the flows of each gate that is no longer listed, as if it had restarted.

**Cost.** None.

**Test.** `Path.WithoutADaemonADeadOwnersStragglersGoToARelayThatPings` and `DeadFlowTest.ItIsReleasedWhenItsGateLeavesTheFleet`. On the real programs all 55 flows were reset, at a try of the client's after 4.4 to 19 s.
