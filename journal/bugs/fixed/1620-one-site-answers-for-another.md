# Bug 1620: by `http://`, one site answered for another

**Found by** a tester (a model) that tried to break the client's fixes.

**How it showed.** During an upload a site gave an answer with two framings. curl took its rest for the next site's answer, 8 of 8.

**Cause.** The first fix of bug 1320 told the program to keep the connection. That no request passed did not make it safe.

**Fix.** Every answer says `close` again.

**Test.** `Forwarder.EndsNoAnswerWhileAnAcceptedUploadGoesOn`.
