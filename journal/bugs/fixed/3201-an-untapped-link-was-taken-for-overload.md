# Bug 3201: an untapped link in a bundle was taken for overload (fixed)

**Showed** in a lab where three of a bundle's four links have a tap, so that 9 flows in 16 can be taken over. Pages took 2.4 to 3.8 times as long.

**Cause.** Each plain flow at a working decoy counted as the station's refusal. It doubled the pause before all flows, put the relay in doubt, and sent the decoy to rest.

**Fixed.** The client [learns the path's share of plain flows](../../decisions/plain-by-chance.md), and acts only on what that does not explain.

**Test.** `BackOffTest.ASteadyShareOfPlainFlowsCostsLittleMoreThanThatShare`.
