# Bug 3200: a download takes all of a NAT's ports (fixed)

**Found by** a tester (a model) of 5b999a08.

**How it showed.** Behind a carrier's NAT that gives 512 ports for 120 s each, one download takes them all in 75 s, and other programs then fail.

**Cause.** A transfer opens about seven flows a second, and nothing bounds that.

**Fix.** Downloads have a budget of ports, and turn to larger visits as it runs low. See [own-line.md](../../decisions/own-line.md).

**Test.** `OwnLine.ADownloadLeavesPortsForOtherProgramsAndNeverFallsSilent`.
