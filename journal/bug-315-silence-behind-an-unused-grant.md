# Bug 315: a flow is silent if its relay is lost behind the grant and no successor can speak (open)

**Found by** a reviewer (a model), by reading the clause `no-second-tap`. It has been shown on the data path, not on the running programs.

**How it shows.** A relay is lost before it has used its grant. No successor comes, or none that hears a tap besides the gate. The client's tries then draw nothing, where they drew a reset after 4.2 s.

**Cause.** The fix of [bug 13](bug-013-late-owner-and-held-watch.md)'s leak. A reset that only the gate knew of let the decoy be heard after that gate's wipe.

**Why it is open.** The leak was worse. The model fails if the gate has the client reset (`NO_LONE_RESET`), if a successor speaks or releases the flow (`SECOND_TAP`, `NO_LONE_RELEASE`), and if the gate takes
its grant back (`NO_TAKING_BACK`). A gate that told a second tap itself before the reset might narrow it, and has not been tried.

**Test.** `OpenClaim.AClientHearsFromSomeone*` is expected to fail.
