# Bug 1621: a second 100 doubled an upload

**Found by** a tester (a model) that tried to break the client's fixes.

**How it showed.** A Node program sent its body at each 100, and exited with 0.

**Cause.** Bug 1322's fix turned a later 102 or 103 into another 100.

**Fix.** A request with `Expect` gets one 100 at most.

**Cost.** Such a request gets no later sign of life.

**Test.** `Forwarder.PassesInterimAnswersAsTheOneThatEveryProgramKnows`.
