# Bug 1347: an editor's copy undid a survey's new profile for 30 days

**Found** by a tester (a model), who tried the operator's tools on the real programs.

**Showed** as a profile of HTTP/2 for a site of HTTP/1.1, which surveys called unchanged.

**Cause.** A site's record did not name the profile that it describes.

**Fix.** It does, and the next survey learns the site again if another is listed.

**Cost.** A profile of the operator's own needs `decoy add` to outlast a survey.

**Test.** `test_edits_take_no_site_from_the_surveys_and_an_unlisted_one_stays_so`.
