# Bug 155: a relay cut the finished upload of a 0.3.0 client

**Found** by an independent tester (a model) that tried to break the rule for a stream's end. That rule brought the bug, and no release has it.

**Showed** when the destination answered, half-closed, and read the upload only 95 s later. Five of 36 got a quarter of it, and a reset.

**Cause.** A 0.3.0 client falls silent once it has the answer, often without acknowledging it. After 50 s the relay took the answer for lost, which is an error, and an error waits only 30 s for a reader.

**Fix.** Doubt about an answer no longer hurries a reader that has finished sending, if its own stream is whole: it gets every byte, and then the reset.
One that is still sending keeps the limit, since it may be blocked in writing for ever. And once a client that gives no receipts is out of touch, an answer that was sent to it in full counts as delivered, so the end is clean.

**Cost.** If a 0.3.0 client dies with the last of an answer under way, a destination that has finished sending is not told.

**Tests.** `StreamEnd.AnOldClientsUploadEndsCleanlyThoughItsAnswerIsNeverAcknowledged` and `StreamEndTest.AWholeStreamOutlastsDoubtAboutItsAnswer`.
