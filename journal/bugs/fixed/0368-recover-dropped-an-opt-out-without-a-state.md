# Bug 368: `recover` dropped an opt-out if the folder had lost its state

**Found** as a lead by an independent tester (a model), and then shown on the real programs.

**Showed** after an opt-out that reached no node, and the loss of `state.txt`. `recover` and `apply` exited with 0, and the site was listed.

**Cause.** The fix of [bug 326](0326-recover-drops-the-folders-opt-out.md) takes a folder whose state cannot be read for one whose last change the nodes have, and so its opt-outs for ones that were taken back.

**Failed.** An attempt dropped an opt-out only if the nodes were known to have had it. No backup of 0.3.0 has a state, so each revived the opt-outs that were taken back since, which could lock
users out ([bug 387](0387-old-backup-revived-an-opt-out.md)). It was undone. Without a state, the folder is the same in both cases.

**Fix.** So the folder must hold more. `.opt-outs` names, for each opt-out, a state that had it. If the recovered state descends from that one and lacks the opt-out, it was taken back; otherwise it never arrived.
The question is now asked of each opt-out and not of the folder's last change, which also mends [bug 397](0397-second-recover-revives-an-opt-out.md). A folder with neither file is judged as before, so no backup of 0.3.0 revives one.

**What lost, on paper.** A list of the opt-outs that some node has not confirmed. A backup made before the last node did so would revive one that was taken back later.

**Test.** `test_recover_keeps_such_an_opt_out_though_the_folder_has_lost_its_state`.
