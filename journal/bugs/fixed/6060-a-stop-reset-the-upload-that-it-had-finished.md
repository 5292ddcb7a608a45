# Bug 6060: a stop reset the upload that it had just finished (fixed)

**Found by** a tester (a model), who tried to break the fix of [bug 6201](6201-a-stop-dropped-a-closed-programs-upload.md). 0.6.0 had it too.

**How it showed.** A program sent 1 MB and closed, and the user stopped the client while a slow site still read. The site got every byte and then a reset, and netcat dropped the last 70 KB. After a kill it got the FIN.

**Cause.** The client sent an error behind the stream's clean end, though its program had had none.

**Fix.** If the program has closed, or its upload is known to have arrived, the client only says that it has left. The relay then passes the FIN on if it has every byte, and resets otherwise.

**Left.** At a stop, a direct site still gets a reset behind the FIN of a stream that it has not ended itself. That is from reading the code.

**Test.** `AbandonedUploads.AStopSendsNoErrorBehindTheCleanEnd*`.
