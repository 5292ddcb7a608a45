# Bug 1701: a closed upload was not spared in a cut that came a minute later

**Found by** a tester (a model), on the running programs.

**How it showed.** 4 of 16 uploads ended with a reset in place of their FIN, when the cut was noticed 63 to 70 s after the close.

**Cause.** The kernel had forgotten the program's socket, and no probe had yet drawn its reset. So nothing proved the close.

**Fix.** That of bug 1611, which needs no such proof.

**Test.** `AbandonedUploads.SoDoesOneWhoseSocketCannotBeSeen`.
