# Bug 373: an early `http://` answer hid a cut upload from a program that waited for the end

**Found by** a developer (a model), by reading. Another then showed it on the running programs.

**How it showed.** A program sent its request, half-closed, and read to the end. The site gave its whole answer before it had the upload, and then reset the connection. The program saw a clean end, where SOCKS gives an error.
The site never took the cut for an end.

**Cause.** Since bug 60's fix the proxy sent its own FIN behind the answer, past the rule that one who has finished sending sees the end only once its bytes are delivered.

**Fix.** The whole answer only makes the FIN due, and `StreamEnd` sends it by that rule. A program that has not half-closed still gets it at once, as it would from a site that half-closes, and cannot be told of a later loss.

**Cost.** A program that half-closes waits for the end, though not for the answer, until the site's TCP has its whole request. If that stays in doubt, a reset follows the answer.

**Tests.** `test_a_cut_upload_is_an_error_though_its_site_has_answered_early` and `*.OneThatWasDismissedWh*`.
