# Bug 1721: by `http://`, an early 303 cut a Node program's upload

**Found by** a tester (a model), on the running programs.

**How it showed.** A site answered 303 at once and went on storing. It got 30 of 300 KB, and the program had no error, 5 of 5.

**Cause.** Node stops sending at the end of an answer that says `close`, as all of the proxy's do. The fix of bug 1320 held that end back only for a 2xx.

**Fix.** It is held for a 301, 302 or 303 too, after which programs repeat no POST. With a 301, the site then got all 300 KB from Node, 3 of 3. curl stops sending at the head of those, so the hold ends once the program has sent nothing for 3 s.

**Cost.** curl gets such an early redirection 3 s later.

**Left.** Node's upload still stops if it pauses for over 3 s after such an answer, or at any other status from 300 on: with a 307 the site got 20 KB.
A program that pauses and one that has given up both send nothing, so any limit cuts the one or delays the other. The other statuses tell the program itself that its body was not accepted.
To hold those too would hang a program that sends until it is refused, as in bug 1725.

**Tests.** `Forwarder.NorARedirectionToItsResult`, `.NorALastingRedirection` and `test_a_redirection_ends_though_its_program_has_given_the_upload_up`. What is left fails as expected in `Forwarder.NorOneThatAsksForTheRequestAgain`.

**The fix for 301 is undone,** since it [hung curl](2200-an-early-301-hung-curl.md). `Forwarder.NorALastingRedirection` is the expected failure again.

**Fixed** for every redirection. [The answer is now copied](../../decisions/http-answers-are-copied.md), and a 301, 307 or 308 waits while the tunnel keeps up with the upload. A faster upload is still cut by those, which is part of [bug 1725](../open/1725-the-held-byte-hangs-a-program.md). Test: `Forwarder.NorARedirection`.
