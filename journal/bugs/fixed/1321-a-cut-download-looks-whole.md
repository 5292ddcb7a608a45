# Bug 1321: by `http://`, a download that its site cut was saved as whole

**Found by** a tester (a model) that tried to break the proxy's fixes.

**How it showed.** Jetty's handler threw halfway. curl, wget and Java saved half the file and exited with 0. On plain TCP each gave an error.

**Cause.** The proxy added `Connection: close` to a request with no body. Jetty then leaves the chunks out, so its abort is a plain FIN. Bug 1200's fix had spared only uploads.

**Fix.** Every request keeps the program's own wish.

**Test.** `Forwarder.TellsASiteToCloseOnlyIfTheProgramDid`.
