# Bug 1612: wanted short writes were withdrawn

**Found by** a tester (a model) that tried to break the tunnel's fixes.

**How it showed.** Log lines, or a file and its checksum, were written and closed in an outage of 110 s. No byte arrived.

**Cause.** The fix of bug 1361 took a short last write for TLS's close behind a request that was given up.

**Fix.** That fix is undone.

**Test.** `AbandonedUploads.OneThatEndsWithAPause*`.
