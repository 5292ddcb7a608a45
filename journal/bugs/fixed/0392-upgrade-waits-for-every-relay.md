# Bug 392: the upgrade steps did not say that every relay must be up

**Found** by an independent tester (a model) of the operator's tools.

**Showed** in an upgrade from 0.3.0 while one of two relays was down. The changelog said that the first tap takes 270 s. It was still `starting` after 400 s, in both runs, with its link routed off.
With both relays up it was ready after 270 s. No user was harmed, and `status` named the relay's id.

**Cause.** `RollCall::review` starts the 270 s once all taps or all shards agree with the tap's roster. A tap of 0.3.0 never does, nor does a silent relay. The wait is right: until then a flow may be claimed without this tap.

**Fix.** The changelog and [the guide](../../../docs/operate/maintenance.md#upgrade) say that every listed relay must be up, and to remove one that will stay down. That its removal ends the wait is by reading.

**Test.** None, since no code changed.
