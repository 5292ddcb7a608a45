# Bug 1725: by `http://`, a program that uploads until it has a whole answer never ends (open)

**Found by** a tester (a model), on the running programs.

**How it shows.** A Node program streams until the site's answer is whole. It gets the body but not its end, and is still uploading after 70 s, 3 of 3. On plain TCP it ends.

**Cause.** Every answer says `close`, so that no connection carries two sites' answers. At the end of such an answer curl and Node break an upload off with no error (bug 1320), so that end waits for the upload's.

**Not fixed.** Until they have that byte, a program that waits for it and one that it would stop send the same. A time limit would cut long uploads in silence. To leave `close` out was tried, and let one site answer for another (bug 1620). SOCKS and CONNECT have neither fault.

tinyproxy and privoxy hang too. The same root has a second form: an upload that pauses for 3 s after a redirection, or outruns the tunnel after a 301, 307 or 308, is cut in Node. It cannot be told from curl's, which has stopped for good.

**Test.** `Forwarder.AProgramThatSendsUntilItHasAWholeAnswerGetsOne` is expected to fail.
So is `test_an_early_redirection_cuts_no_upload`, for the second form: an upload that pauses, and one that outruns the tunnel.
