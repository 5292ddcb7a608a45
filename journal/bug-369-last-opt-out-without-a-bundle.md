# Bug 369: the last decoy's opt-out did not reach users if `bundle.txt` was lost

**Found** as a lead by an independent tester (a model), and then shown on the real programs.

**Showed** as a `decoy opt-out` that exited with 0, while relays went on handing out a bundle with the site.

**Cause.** With no decoy listed, the next bundle was made only from the last. The warning that clients cannot be told also took a missing file for a station without users.

**Fix.** Without the last bundle, one with no decoy and the opt-outs' marks is signed, if [an opt-out is new](bug-399-old-opt-out-emptied-the-bundle.md). The warning asks the state whether there are users.
To refuse until `recover` has fetched the bundle lost: nothing may hold up an opt-out.

**Cost.** That bundle lacks any unlisted decoy that the lost one still had.

**Left.** A folder with neither a bundle nor a state, as one of 0.3.0 before its first change, looks like that of a station that has no users yet, for which no bundle is signed. Only the relays could tell,
and an opt-out must not wait for them. An independent tester (a model) showed it. `test_the_last_decoy_opts_out_though_the_folder_has_neither_bundle_nor_state` is expected to fail.

**Test.** `test_the_last_decoy_opts_out_though_the_folder_has_lost_its_bundle`.
