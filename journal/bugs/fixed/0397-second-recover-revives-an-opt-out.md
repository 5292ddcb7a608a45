# Bug 397: a second `recover` revives an opt-out that was taken back

**Found** by an independent tester (a model) that tested the latest fixes. No release had it.

**Showed** after three faults. A tap misses the taking back, a backup is restored beside the newest `bundle.txt`, and `recover` runs while it reaches only that tap.
A second `recover`, with all nodes, says that the site "stays opted out", and `apply` sends that. Users who have no other decoy are locked out.

**Cause.** To outrank `bundle.txt` ([bug 374](0374-recover-forgets-the-folders-serial.md)), the first run makes a new state, which no node has. So the folder seems to hold a change
that was never sent, and all of its opt-outs count as unsent.

**What lost,** on paper.
- Not to outrank while a node was not asked forgets the folder's serial, since that run overwrites both files that have it. That is bug 374 again.
- To raise the serial under the same id is impossible: the id is made from the rest.
- To judge by the state's parent needs to know that the state was only outranked. A mark for that changes the stored format. A comparison works only while a node still holds
  the parent, and would be a special case in the rule whose last change caused [bug 387](0387-old-backup-revived-an-opt-out.md).

**Fix.** Each opt-out is judged by the state that first had it, which `.opt-outs` names ([bug 368](0368-recover-dropped-an-opt-out-without-a-state.md)). A later state that no node has then makes no older opt-out look unsent.

**Test.** `test_a_second_recover_does_not_revive_an_opt_out_that_was_taken_back`.
