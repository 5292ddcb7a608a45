# Bug 3002: by `http://`, a request that was done drew a 520

**Found by** a tester (a model), on the running programs.

**How it showed.** A site's head had two framings, two lengths, a space in a name or a control character. curl and wget take those on plain TCP, but got the proxy's error.

**Cause.** The head went through a strict parser.

**Fix.** [The answer is now copied](../../decisions/http-answers-are-copied.md), and of its head only the status must make sense.

**Tests.** `Forwarder.SaysCloseAndCopiesWhateverFollowsTheHead` and `.NoOddLineUndoesTheClose`.
