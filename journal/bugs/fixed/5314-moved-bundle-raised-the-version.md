# Bug 5314: moving `bundle.txt` away raised the profile version

**Found by** a tester (a model), who followed the guides on the real programs.

**How it showed.** The next profile was learned and listed in version 7, and an older client refused the new bundle.

**Cause.** The station's version was read from that file alone.

**Fix.** Without it, the profiles that were last sent tell the version. A field in the state would have left out stations whose state is older.

**Test.** `test_sites_are_learned_in_the_bundles_version_until_the_operator_raises_it`.
