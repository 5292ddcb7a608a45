# Bug 6026: a kill gave the daily cap back

**Found by** a tester (a model), in 0.6.0.

**How it showed.** A client that was killed at its cap of 10 MB served again, and the link carried 14 MB.

**Cause.** The count was stored only every 5 s.

**Fix.** Under a cap it is also stored at each megabyte, and at the cap. The link now carried 10.1 MB.

**Cost.** With a cap, up to one synced write for each megabyte, off the loop's thread.

**Test.** `UnderACapItIsStoredAtEachMegabyteAndAtTheCap`
