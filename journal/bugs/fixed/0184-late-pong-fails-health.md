# Bug 184: a late pong made a relay's `/health` fail

**Found** by a run of `.ci/run`.

**Showed** once, in `test_a_restored_folder_sends_nothing_until_it_has_caught_up`: `status` called a node `starting` that had long been ready. The test did not print which node, or why.

**Cause.** `/health` gave the shard's view of that very moment, and a shard takes a tap for silent after 80 ms. With one tap, any hiccup of the backplane thus read "no tap answers", and
`status` also advised removing the tap. Pausing the lab's links for 150 ms gave the same states in 16 of 20 tries. That this is what the failed run met is likely, but not proved.

My first guess was that `decoy add` makes a tap catch up. It does not: 25 tries showed no such state, and nor did 548 looks at an idle station on a busy machine.

**Fix.** The operator is told of a tap only once it has not answered in time for a second (and see bug 217). What a shard does about silence is unchanged. The lab tests now print each node's cause.

**Test.** `StallTest.TheOperatorIsToldOfSilenceThatLastsAndNotOfLatePongs`.
