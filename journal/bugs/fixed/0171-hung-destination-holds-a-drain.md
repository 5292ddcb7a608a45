# Bug 171: an upload to a hung server holds up a drain

**Found** by an independent tester (a model) that tried to break the fixes to the ends of streams.

**Showed** after a program had sent 400 KB to a server that never reads, and exited. The relay kept the stream for as long as that server's kernel answered, and `drain` ran out of time.

**Judged to be no bug.** The relay has acknowledged those bytes, and a stalled reader may still come for them. A limit would bring back bug 56. `drain` is right to say that a restart
would lose them, and the operator can restart all the same. The guide now says so.

**Test.** `SessionTest.AFinishedUploadOutlastsItsClientAndAnyStall` holds the rule.
