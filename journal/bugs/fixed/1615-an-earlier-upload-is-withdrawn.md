# Bug 1615: an upload from before an outage was withdrawn

**Found by** a tester (a model) that tried to break the tunnel's fixes.

**How it showed.** Of 100 KB that were written before an outage and closed in it, under a third arrived.

**Cause.** The fix of bug 1361 took any pause before a close for a wait that was given up.

**Fix.** That fix is undone.

**Test.** `AbandonedUploads.OneThatEndsWithAPause*`.
