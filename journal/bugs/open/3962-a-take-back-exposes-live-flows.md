# Bug 3962: decoys are heard on the live flows of a link that is taken back (open)

**Found by** the promise check, as 11 `unwatched` in `routed` 630637. It was first listed as a miscount of the judge's.

**How it shows.** Twice the carrier took back the link of a tap that was cut off. The 11 flows were claimed from 0.11 s before the take-back to 0.09 s after it, and the decoy was heard on five. That breaks P1, though the clause `untapped-route` names it.

**Cause.** The tap lacks every flow that began while its link was closed. While it is cut off, nobody can tell it.

**Narrowed.**

- A relay claims no flow once the warden has stopped standing in. Before, an answer lasted for the whole handshake.
- The hook opens the link only once the warden has stopped. By hand it waits a full second, so no flow is claimed in the last 0.9 s, and a tap that can be reached is recalled before any route returns.
- A link is taken back only if its neighbour answers with routes. Before, the far router's death could take one back for nothing.
- A briefing names the links that are taken back and work. While such a link's tap is silent, relays close each flow that it has not acknowledged, as the decoy would. By hand that takes place within the hook's second: in the test no decoy is heard any more.

**What is left.** Flows that are still alive when the link of a cut-off tap opens. When no other link works, no packet reaches their clients first, so they cannot be ended in time: either the carrier's traffic stays down, or they are exposed.
By hand, a flow with over a second of bytes under way is still open then. A first version reset those after 0.5 s. The test heard no decoy without that either, and it would reset flows whose routes never move, so it was taken out.

The simulator's judge took a client that leaves at a record for one that refused it, and a closed socket's RST for a dead flow's. Both follow any close in mid-visit. It now allows those two on a flow that was open at a take-back, the first if the client accepted a close_notify, and the second behind the owner's FIN.

**Test.** `Warden.NorOnOneThatIsTakenBackWithoutNotice` is expected to fail. `Warden.NoDecoyIsHeardOnTheLinkOfACutOffTapThatIsTakenBackByHand`, `Warden.RecallsATapBeforeItsLinkIsTakenBackByHand` and `StandInTest.NorDoesAnAnswerOfAWardenThatHasSinceStoppedStandingIn` show the narrowing.
