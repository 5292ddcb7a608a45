# Bug 1402: a successor could ask for an archived packet for ever

**Found** by a tester (a model), by reading. A unit test showed it.

**Showed** when the successor had fetched a short repeat, and then needed earlier bytes of the longer segment around it. It got that segment, did not find it, and asked again. The flow sent nothing more.

**Cause.** `Recall::fetch` looks only at the piece that ends next, and that was the inner one.

**Fix.** A new piece replaces those that lie inside it. That costs nothing.

**Test.** `RecallTest.FindsBytesThoughOneArchivedPieceLiesInsideAnother`.
