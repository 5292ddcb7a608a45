# Bug 75: a relay with an old fleet file never asked a new tap

**Found by** a reviewer (a model), by reading.

**Cause.** "Every tap" meant those in the relay's own file.

**Fix.** Each ping carries the sender's roster, a 16-bit digest of the taps that it counts on and their clients. A tap refuses the watches of a relay with another roster, with the reason `fleet_differs`. The check is at the tap because a witness
must have stored every watch that it accepted before it vouches for the new tap.

**Cost.** A relay that has missed a change to the taps serves nobody until `refractctl apply`, and a tap that has missed one stops its group. An alert says so. The digest fits in the ping's spare bytes, so that new relays work with
the taps of 0.3.0; one change in 65,536 goes unnoticed.

**Tests.** `Readiness.ARelayThatHasMissedANewTapIsRefusedOnceThatRuns`, `HandoffTest.Rule1AFlowIsClaimedOnlyUnderTheRosterOfItsWatch`.
