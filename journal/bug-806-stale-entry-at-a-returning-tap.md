# Bug 806: a tap that gets its clients back refuses a flow for an earlier one

**Open.** `refract-sim --seed 805288 --trace 123` shows it at 5c2af94f.

| Seconds | |
|---|---|
| 1.0 | The operator takes tap 2's `clients` away |
| 3.38 | A flow is watched at the other two taps |
| 3.44 | Tap 2 gets its clients back, and catches up. It answers the copy of that watch with `kTaken`, and becomes ready |
| 3.49 | The claim wins. The judge reports P1, since tap 2 has neither this flow's entry nor a fence |
| 4.0 | The gate loses power. Tap 2 answers the owner's notice with `kTaken` too, and the owner releases the flow |
| From 5.3 | The route crosses tap 2, which takes the client's segments for another connection's. They reach the decoy, and its resets are silenced. The client gets none, which breaks P2 |

**Cause.** Tap 2 has an owned entry of an earlier connection on the same ports, and no watch ends one of those (`outranks` in `tap/path/gate.hpp`).
Most likely that connection ended while the tap had no clients, so that its release did not concern the tap. The earlier flow itself was not traced.

**The decoy was not heard** after the handoff, since the stale entry silences those ports. Whether it can be once that entry has closed, if it has also missed its resets, was not examined.

Seed 806596 is most likely of the same kind. A tap that has just lost its clients answers a successor's notice with `kTaken`, and flow 166 is reset. Those are two runs of 1,635.

**Leads**, of which none was built: send a release to every tap that was told of the flow; or let the copy of a younger watch replace an older entry while the tap catches up.

**Test.** `test_a_tap_that_gets_its_clients_back_learns_every_flow`. It rests on one seed, which a change to any core can move.
