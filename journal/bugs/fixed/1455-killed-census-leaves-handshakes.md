# Bug 1455: a killed census left clients' handshakes in the tap's memory

**Found** by a reviewer (a model). It was once listed as a part of K54.

**Cause.** The data path held the census's ring of 64 MB, and went on filling it. Only a census that ended well took it out.

**Fix.** A census holds a lock on the tap's pin folder, which ends with its process. Twice a second, the daemon frees a ring that has no such lock.

**Cost.** One look-up in a map each time. A tap whose daemon is down keeps the ring until that starts.

**Tests.** `CensusFeed.ARingIsFreedOnceItsReadersDescriptorsAreClosed`, and the end of `tests/lab/test_census.py`.
