# Bug 1328: the proxy's own 502 made `curl --retry` repeat a POST

**Found by** a tester (a model) that tried to break the proxy's fixes.

**How it showed.** A site did an order, and then closed or answered with a malformed head. The order was done three times, and once on plain TCP.

**Cause.** Both became a 502, which curl takes for a passing fault.

**Fix.** A close with no answer is passed on as it is. A head that cannot be read becomes a 520, which curl does not retry. A reset would make wget and Java repeat the request.

**Test.** `Forwarder.AddsNothingToASiteThatClosesWithoutAWord` and `.AnswersForASiteWhoseHeadItCannotRead`.
