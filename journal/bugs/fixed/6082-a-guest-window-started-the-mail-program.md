# Bug 6082: in Chromium's Guest window, a page started the mail program

**Found by** a tester (a model). 0.6.0 has it too.

**How it showed.** On a desktop with a portal, a script that went to a `mailto:` address started the user's mail program, unasked and with no proxy.

**Cause.** The launcher writes its fixed preferences into the profiles that exist at the start. A guest's profile is made later, and so is one that the user adds.

**Fix.** Both launchers turn off guests and the adding of profiles. The two settings join the member `profile` of `Local State`, since a later member of that name would replace the list of profiles.

**Cost.** No Guest window and no further profile. Present profiles and incognito windows stay.

**Test.** `test_chromium_opens_no_guests_profile_and_keeps_its_list_of_profiles`. No real browser has run on Windows.
