# Bug 389: unseen characters hid a rule of `robots.txt`

**Found** by an independent tester (a model) that tested the latest fixes. No release had it.

**Showed** as a survey that fetched a closed page, if a line began with a byte order mark in mid-file, or with no-break spaces.

**Cause.** The fix of [bug 358](0358-survey-ignored-allow.md) compares a field's whole name, and took off only ASCII spaces and the file's first mark.

**Fix.** Both characters were taken out of every field's name. The fix of [bug 396](0396-slip-in-robots-unlisted-a-site.md) has replaced that.

**Cost.** None.

**Test.** `Robots.UnseenCharactersBeforeANameHideNoRule`.
