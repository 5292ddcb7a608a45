# Bug 315: a flow is silent if its relay is lost behind the grant and no successor can speak (open)

**Found by** a reviewer (a model), by reading the clause `no-second-tap`. It has been shown on the data path, not on the running programs.

**How it shows.** A relay is lost before it has used its grant. No successor comes, or none that hears a tap besides the gate. The client's tries then draw nothing, where they drew a reset after 4.2 s.

**Cause.** The fix of [bug 13](0013-late-owner-and-held-watch.md)'s leak. A reset that only the gate knew of let the decoy be heard after that gate's wipe.

**Why it is open.** The leak was worse. The model fails if the gate has the client reset (`NO_LONE_RESET`), if a successor speaks or releases the flow (`SECOND_TAP`, `NO_LONE_RELEASE`), and if the gate takes
its grant back (`NO_TAKING_BACK`).

A gate could tell a second tap itself before the reset. That was weighed against today's code, and not built:

| Why no successor speaks | Would it help? |
|---|---|
| No relay runs | No: only a relay makes a RST |
| The gate's daemon is down | No: only the daemon sends copies |
| Every other tap is down or cut off | No: there is nobody to tell |
| Every relay is full, or the successor alone is cut off from every other tap | Yes, for as long as that lasts. But the model fails if an unused grant is copied as owned (`UNCOPIED`), so it needs a new rule there first |

**Test.** `OpenClaim.AClientHearsFromSomeone*` is expected to fail.

## An attempt

A copy of the model got that rule. A gate with other taps and an unused grant sends them a closed entry, until it is wiped itself. It has the client reset once one of them has that.
`spin -run -E -w26 handoff.pml` then finds a run in which the decoy is heard after the handoff, within 883,245 states. So the rule is not sound as it stands, and was not built into the tap.
