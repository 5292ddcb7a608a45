# Bug 1951: by `http://`, an early 302 was lost if the site then reset

**Found by** a tester (a model), on the running programs.

**How it showed.** A site answered an upload with a 302 at once, and closed 2 s later with bytes unread. curl exited 56 with no `Location`, 5 of 5.

**Cause.** The fix of bug 1721 holds a redirection's last byte while the upload goes on. With no body that byte is the head's, so curl went on sending, and the reset dropped it.

**Fix.** The site's reset releases the last byte of a redirection. That of a 2xx stays held ([bug 1722](1722-the-held-byte-is-lost-at-a-reset.md)).

**Cost.** A program may follow the redirection and never notice that the site cut its upload.

**Test.** `Forwarder.ASitesResetEndsAnEarlyRedirectionButNoSuccess`.
