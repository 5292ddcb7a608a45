# Bug 116: two clients on one folder overwrote each other's count

**Found** by an independent tester (a model) that tested the client.

**Showed** as a daily cap that stopped holding when a second client ran on another port.

**Cause.** Each read `spent` once and wrote its own total over it.

**Fix.** A client locks its folder, and a second is refused with the cause. Adding up under a lock would have mended the count, but not `--spacing`, nor one client's deleting
the profiles of the other.

**Cost.** A second client needs its own `--state`. One client can serve a computer and its phones together.

**Test.** `StateFolderTest.ServesOneClientAtATime`.
