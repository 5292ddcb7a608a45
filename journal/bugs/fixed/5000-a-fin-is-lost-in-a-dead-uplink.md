# Bug 5000: a program closed in a dead uplink, and its site never got the FIN (fixed)

**Found by** a tester (a model), in records of streams.

**How it showed.** A relay's uplink was dead for 80 s. Six of six sites had every byte, and then neither a FIN nor an error.

**Cause.** The reset of [bug 5003](5003-a-clean-close-becomes-a-reset.md) came after a minute. It waited for bytes, but not for the FIN, and the one RST was lost in the outage.

**Fix.** That of bug 5003: there is no reset, so the FIN is repeated until it arrives.

**Test.** `StreamEndTest.OneThatFinishedAndWentLeavesItsReaderACleanEnd`.
