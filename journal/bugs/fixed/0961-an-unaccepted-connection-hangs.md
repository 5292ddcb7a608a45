# Bug 961: a connection that was not accepted in 30 s hung for good

**Found** by a model's review, and shown by a tester (a model) with a client that had no free descriptor.

**Cause.** The reset answered the SYN, so its sequence number was 0, which an established socket ignores.

**Fix.** It has the number that the program acknowledged.

**Test.** `DeviceTest.AConnectionThatIsNeverAcceptedGetsAResetThatItsProgramHeeds`.
