# Bug 6086: a restarted Firefox outlived "Erase everything"

**Found by** a tester (a model), in the fix of 5200.

**How it showed.** With a symbolic link in the home's path, a kept Firefox that had restarted itself ran on after the wipe, and wrote a site's name back.

**Cause.** After a restart only `XRE_PROFILE_PATH` names the profile, and Firefox resolves that path. The client and the launcher looked for the unresolved one.

**Fix.** Both look for the resolved path.

**Cost.** None.

**Tests.** `test_a_wipe_ends_a_restarted_firefox_whose_profile_lies_behind_a_link`, `test_a_browser_that_restarts_itself_keeps_its_profile_and_desktop`
