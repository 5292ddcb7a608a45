# Bug 1344: a survey's browser outlived Ctrl-C

**Found** by a tester (a model), who tried the operator's tools on the real programs.

**Showed** as 20 POSTs from 80 to 90 s after the survey's end and the site's opt-out.

**Cause.** Only a destructor ended the browser.

**Fix.** The kernel kills it when the thread that started it ends, whatever the signal. The temporary folder still stays. It holds only the survey's own visits.

**Test.** `test_the_browser_spares_a_host_that_opted_out_and_ends_with_its_survey`.
