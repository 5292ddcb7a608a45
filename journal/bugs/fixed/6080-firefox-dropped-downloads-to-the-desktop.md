# Bug 6080: the safe Firefox dropped downloads to the Desktop

**Found by** a tester (a model), in the fix of 5851. No release had it.

**How it showed.** With the Desktop as its download folder, Firefox saved nothing and said nothing. It also ignored any folder that was newly chosen in its settings.

**Cause.** The launcher named a desktop folder that cannot be made, so that Chromium's shortcuts have no place to go. Firefox got it too, and needs that folder for both tasks.

**Fix.** Firefox, which makes no shortcuts, gets the user's own list of folders.

**Cost.** None.

**Test.** `test_firefox_saves_a_download_to_the_desktop_if_that_is_its_folder`
