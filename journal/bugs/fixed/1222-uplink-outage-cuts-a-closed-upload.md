# Bug 1222: an outage of the uplink cut uploads whose programs had closed

**Found by** a tester (a model), on the running programs, while trying to break the fix of bug 930.

**How it showed.** A relay's uplink was dead for 55 s. Programs wrote 0.8 to 2 MB meanwhile, and closed with no error. Five of eight uploads lost 0.27 to 1.16 MB. With 0.5.0 all arrived.

**Cause.** The relay ended each stream so that its program would not wait, and kept only what had reached it. The client then dropped the rest.

**Fix.** An upload that is backed up at the relay, and has not arrived whole, is not ended.
To ask instead whether the client had announced more bytes was tried, and changed nothing in the test.

**Cost.** A program that does still wait for such an upload hears late again: [bug 1108](1108-blocked-upload-hears-late.md).
A slow upload was still cut: [bug 1301](1301-slow-closed-upload-is-cut.md).

**Test.** `BlockedUpload.WhatTheClientStillHoldsArrivesAfterALongOutage`.
