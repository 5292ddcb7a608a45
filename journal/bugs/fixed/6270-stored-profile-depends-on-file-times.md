# Bug 6270: a test with a stored profile depended on when the lab's files were written

**Found by** a developer (a model), in a run of CI in a fresh clone.

**How it showed.** Both `objects` cases of `test_counts.py` failed: the model of the server wrote 1 of 174 recorded turns exactly. They had passed in every checkout whose lab files were copies of one set.

**Cause.** nginx puts a file's time into its ETag, and HTTP/2 codes that in whole bytes. With another time, some heads change by a byte and others do not, so the stored recording no longer fits the site. The first guess, a busy machine, was wrong.

**Fix.** The files of `news` get the time at which the stored profiles' site was written.

**Cost.** None.

**Test.** Those two cases, in a fresh clone.
