# Bug 1320: by `http://`, curl cut an upload that its site had accepted early

**Found by** a tester (a model) that tried to break the proxy's fixes.

**How it showed.** With bug 1200's site and 2 MB, or a slow 300 KB, 6 of 6 uploads were cut, and curl exited with 0.

**Cause.** Every answer got `Connection: close`. curl stops sending once such an answer is whole.

**Fix.** A 2xx answer to an upload that is under way keeps the site's own wish, and the proxy's FIN waits for the request's end. Nothing beyond that request passes, as before. A program that may leave its body out, after an error or an unanswered `Expect`, is still told to close, since its next request would pass for the body.

**Cost.** After such an answer a program may try the connection again, and find it closed. That request reaches no site.

**Test.** `Forwarder.SaysNothingOfACloseWhileAnAcceptedUploadGoesOn`. It replaces a test that demanded the close.
