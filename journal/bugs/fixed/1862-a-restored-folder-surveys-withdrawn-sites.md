# Bug 1862: a survey between a restore and `recover` visited sites that had withdrawn

**Found** by a tester (a model), by reading.

**Showed** in the test below.

**Cause.** It asked the nodes whether the folder is current only when it saved.

**Fix.** It also asks before its first visit.

**Left.** A folder that reaches no node cannot know, so the guide stops the timer for a restore.

**Test.** `test_a_restored_folder_surveys_no_site_before_it_is_recovered`.
