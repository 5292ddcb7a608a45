# Bug 6181: a decoy's poor win rate never mends (fixed)

**Found by** a developer (a model), in the rehearsal.

**How it showed.** Eight seconds after an overload, a page of 1 MB took 10.9 s instead of 1.4. It came through a feed, while the site of files got no visit.

**Cause.** The overload had left that site with a win rate of 0.18. At that rate it was not worth choosing, and only its own flows change the rate.

**Fix.** The chooser disregards a poor rate a minute after the decoy's last loss, and at once when an overload in which several decoys lost has ended with four takeovers in a row.
A first version raised the rate itself. Each try of a decoy that had left the taps then cast doubt on the relay, and made a needless tunnel.

**Cost.** A decoy that really loses its races gets a try each minute, unless it rests.

**Tests.** `AssessmentTest.APoorRecordKeepsNoDecoyOutOnceItsCauseMayBeOver` and `BackOffTest.APageIsAsFastAsEverSoonAfterASurge`.
