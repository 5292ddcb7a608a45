# Bug 904: an answer's trailers were dropped

**Found by** a tester (a model), on the unchanged programs of 0.5.0.

**How it showed.** nginx's `add_trailer` never reached curl, and the answer ended cleanly.

**Cause.** Chunks were rewritten so that the connection could be kept, unless a `Trailer` field announced trailers. That field is optional.

**Fix.** A connection carries [one request and one answer](../../decisions/kept-http-connections.md#why-it-was-undone). So a body passes as it came.

**Test.** `Forwarder.PassesOneAnswerHoweverItEnds`, whose request no longer asks for a close.
