# Bug 16: admitted users time out under overload (open)

**Found** by the project's relay benchmark and fleet runs ([load rig](load-rig.md)).

**Showed** at three times a shard's capacity: over 1% of admitted users' loads failed or timed out, and useful bytes fell to 55% of the peak. The rig's decoys were overloaded too.

**Cause.** A refused flow is a whole plain visit, so refusing costs the decoys and the links as much as serving. Clients therefore back off, and that has its own price. In the client's model, with half of an admitted user's flows refused,
20 loads of a megabyte took 1.8 s to over 60 s, and six did not end in a minute. Without refusals each takes 1.5 s. That the back-off is what delays them is an inference; it was not switched off to see.

**Not fixed,** and no fix was built. A gentler back-off would bring back the 3.5 times as many flows that it was made to stop ([fleet runs](fleet-runs.md)).

**Test.** `BackOffTest.AnAdmittedUsersPagesLoadWhileHalfOfItsFlowsAreRefused`, expected to fail: half of ten pages miss 20 s. The model refuses at random, where a real shard spares users with under four flows until it is 7 ms late.
