# Bug 2024: by `http://`, a sloppy chunk line made wget post again

**Found by** a tester (a model), on the running programs.

**How it showed.** A site answered a POST with spaces before a chunk's size, or with the extension `;sig=a/b==`. The proxy reset wget, which repeated the request. On plain TCP it took the answer.

**Cause.** The parser that finds an answer's end was stricter than programs are.

**Fix.** Of an answer's chunk line it reads only the size. The bytes pass as they came. Requests are as strict as before, since there a wrong end would send the next request to this site.

**Cost.** None. Every answer closes its connection, so a program that finds another end in it takes the rest for no other site's.

**Test.** `Forwarder.PassesAnAnswersChunksAsProgramsTakeThem`.

**What is left.** Another tester (a model) found that the lines `2 x=y` and `0x2` still make wget post again. [The answer is now copied](../../decisions/http-answers-are-copied.md), which ends that. Test: `Forwarder.SaysCloseAndCopiesWhateverFollowsTheHead`.
