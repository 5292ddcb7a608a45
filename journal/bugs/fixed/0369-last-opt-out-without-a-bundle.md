# Bug 369: the last decoy's opt-out did not reach users if `bundle.txt` was lost

**Found** as a lead by an independent tester (a model), and then shown on the real programs.

**Showed** as a `decoy opt-out` that exited with 0, while relays went on handing out a bundle with the site.

**Cause.** With no decoy listed, the next bundle was made only from the last. The warning that clients cannot be told also took a missing file for a station without users.

**Fix.** Without the last bundle, one with no decoy and the opt-outs' marks is signed, if [an opt-out is new](0399-old-opt-out-emptied-the-bundle.md). The warning asks the state whether there are users.
To refuse until `recover` has fetched the bundle lost: nothing may hold up an opt-out.

**Cost.** That bundle lacks any unlisted decoy that the lost one still had.

**Second fix.** A folder with neither a bundle nor a state, as one of 0.3.0 before its first change, looked like that of a station with no users, for which no bundle is signed. An independent tester (a model) showed it.
Now a relay that has a bundle shows that there may be users. And since an opt-out must not wait for a relay, a new one is always signed. A station with no users yet may thus get its first bundle early.

**Tests.** `test_the_last_decoy_opts_out_though_the_folder_has_lost_its_bundle` and `*_has_neither_bundle_nor_state`.
