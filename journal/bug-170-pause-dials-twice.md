# Bug 170: a short pause loses an opening stream whose destination accepts once

**Open.** Found by an independent tester (a model) that tried to break the fix of bug 20, which caused it.

**Shows** when a relay pauses for 2 s between its connect and its confirmation, and the destination takes one connection, as an FTP data port does: 11 of 5,738 streams
under repeated pauses, and none with clients of 0.3.0. The program is told "refused", so nothing is lost in silence.

**Cause.** `Streams::recall` resets an unconfirmed stream and dials through another relay on a mere doubt. It must, for a new stream to work within 2 s of a crash.

**To do.** Keep the first dial open beside the second, and take whichever is confirmed. Not tried yet. The fix of bug 20 stays, since that bug gave every user a wrong answer.

**Test.** `ClientTest.APauseLosesNoOpeningStreamWhoseDestinationAcceptsOnce`, expected to fail.
