# Bug 990: an editor's older copy of `fleet.toml` undid an opt-out

**Found** by a tester (a model), on the programs of 0.5.0.

**Showed** when the file was opened before the opt-out and saved after it. `apply` exited with 0, and the bundle listed the site again.

**Cause.** Only the commands that list a site looked for an opt-out, and only in the present file.

**Fix.** Every change first puts back the opt-outs in force that the file has lost, and says so. A command other than `decoy remove` that would end one is refused.
Refusing the edited file instead would hold up the next site's opt-out.

**Test.** `tests/operator/test_in_force.py`: `test_only_decoy_remove_ends_an_opt_out`.
