# Bug 1023: a former publisher's sites were still visited

**Found by** a tester (a model), on the unchanged programs of 0.5.0.

**How it showed.** After a change of publisher, half of a client's first flows went to sites that only the former one had named.

**Cause.** The file `decoys` was read whatever the pin.

**Fix.** It is deleted when a publisher is pinned anew.

**Cost.** A user who deletes `given.bundle` for another reason loses what the client had learned of its decoys.

**Test.** `StateFolderTest.AnotherPublishersSitesGoWithThePin`.
