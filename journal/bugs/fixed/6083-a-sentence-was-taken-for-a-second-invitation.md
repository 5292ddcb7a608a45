# Bug 6083: a sentence after "Refract:" was taken for a second invitation

**Found by** a tester (a model), in the fix of 5211. No release had it.

**How it showed.** A message with a good link and the subject "Refract: access invitation for you and your family" was refused as "more than one".

**Cause.** To find a link whose line breaks early, the reader joins words. A sentence that began with "aa" to "ah" then looked like a link, and counted as one although no reading of it was signed.

**Fix.** A start counts only by a good signature, or by an unbroken run of 32 digits. Such a start is also preferred for the error message.

**Cost.** A damaged link whose line breaks within its first 32 digits is ignored beside a whole one.

**Test.** `ASentenceAfterTheProductsNameIsNoSecondOne`
