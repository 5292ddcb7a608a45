# Bug 409: `recover` dropped the profiles of a survey that outlived the upgrade

**Found** by an independent tester (a model) of the operator's tools.

**Showed** when a daily survey of 0.3.0 was still running at step 1 of the upgrade. It relearned the sites, wrote all but `state.txt`, and delivered to the old relays.
The tools then asked for `recover`. After that and `apply`, every user who had taken the survey's bundle got only `unknown_profile`.

**Cause.** Step 1 stopped the timer, but not its service. And `recover` saw that users may hold a later bundle from the folder ([bug 374](0374-recover-forgets-the-folders-serial.md)), but kept none of its profiles.

**Fix.** Step 1 stops the service too. Where `recover` outranks the folder's bundle, it notes the profiles that the folder last listed among the state's former ones, and the next change lists them as earlier ones.
The state advanced in that case already.
That missed a survey that changed no site of the bundle. So `recover` does the same whenever the folder's last sent fleet file is not of its state's time, which is what such a survey leaves.

**Left.** Sites and addresses that only that survey listed are given up.
A `recover` that is killed between replacing `.fleet.sent` and writing the state loses the note.

**Cost.** A site may have one more earlier profile.

**Since then,** [bug 1450](1450-recover-loses-opt-outs-and-profiles.md) has mended the kill, and taken out the second part of the fix.

**Test.** `test_recover_keeps_the_profiles_of_a_bundle_that_no_node_got`.
