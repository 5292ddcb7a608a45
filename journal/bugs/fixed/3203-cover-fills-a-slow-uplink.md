# Bug 3203: cover fills a slow uplink (fixed)

**Found by** a tester (a model) of 5b999a08.

**How it showed.** On an uplink of 300 kbit/s, cover fills it, and pages take 11 s where direct ones take 2.8.

**Cause.** By reading: the uplink is guessed at 1.2 MB/s, and a visit's upward cover is not priced as delay.

**Fix.** A full uplink is measured, and cover upward is priced by it. Pages take 7 s, and downloads get half the direct rate. See [own-line.md](../../decisions/own-line.md).

**Test.** `OwnLine.CoverLeavesAThrottledUplinkToTheDownloadsAcknowledgements`.
