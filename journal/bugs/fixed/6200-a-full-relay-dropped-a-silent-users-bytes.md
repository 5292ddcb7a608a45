# Bug 6200: a full relay dropped a silent user's acknowledged bytes (fixed)

**Found by** a reader (a model), in the manual, which gave it as a rule. A tester (a model) then recorded 13 streams that were lost so.

**How it showed.** A relay was short of memory or descriptors, and a newcomer asked. It reset the tunnel of a user who had been silent for a minute, though it held an upload for a site that had paused for 30 s. That breaks P2, with no crash.

**Cause.** The fix of [bug 924](0924-departed-user-keeps-a-relay-full.md), whose last resort this was.

**Fix.** A tunnel that holds a byte for a destination never gives way, and the newcomer is refused. That alone would have brought bug 924 back. Its 480 uploads had 10 MB, but each stream was charged 66 KB for bytes that could no longer come. So once a client has left, or has been silent past the longest outage, its streams are charged for what they hold.

**Cost.** A user who vanishes with many uploads to a hung server keeps their whole memory for 15 minutes. Finished uploads keep their bytes and descriptors until their sites read or go.

**Tests.** `AbsenceTest.TheLongestAbsentGoFirstAndThoseWithUndeliveredBytesNever`, `AbsenceTest.BytesThatCameSinceTheLastReviewDoNotGiveWay` and `AbsenceTest.OneWhoHasLeftUploadsBehind*`.
