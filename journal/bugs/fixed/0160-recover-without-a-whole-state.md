# Bug 160: `recover` had no way out when only the taps had the newest state

**Found** by an independent tester (a model) that tried to break the fixes to the operator's tools.

**Showed** as a restored folder from which every change asked for `recover`, and `recover` failed for want of a relay's key or the bundle.

**Cause.** Taps get a state first, and it names files that only relays hold. `--from` counted only among states of which none was the newest.

**Fix.** A missing bundle is left for the next change to sign, with the persona and roots that the folder has. For any other file, `--from RELAY`
gives the unfinished change up, unless users have its key. That is not done unasked, since a relay that is down may have the change.

**Test.** `tests/operator/test_recovery.py`: `test_a_folder_is_recovered_after_a_change_that_reached_only_the_taps`.
