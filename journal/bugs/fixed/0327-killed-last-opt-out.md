# Bug 327: a killed opt-out of the last decoy never finished

**Found** by an independent tester (a model) that killed `refractctl` at each of its syncs.

**Showed** after a kill between `state.txt` and `bundle.txt`: `apply` exited with 0, and relays went on handing out the site.

**Cause.** With no decoy listed, the next bundle is made from the last. One that was older than the state was never used for that, and this kill leaves just such a one.

**Fix.** It is used if an opt-out changes it, and it has the station key of the newest.

**Cost.** If the newest bundle is lost everywhere while no decoy is listed, an opt-out gives users the unlisted decoys of an older one.

**Test.** `test_an_opt_out_of_the_last_decoy_finishes_after_a_kill_before_its_bundle` in `tests/operator/test_killed_commands.py`.
