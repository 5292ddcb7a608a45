# Bug 3969: a destination still got an error for a FIN after an outage of the uplink (open)

**Found by** the promise check, as one `lost` in `egress` 419290, on Linux 6.18 and with the fix of [bug 3964](../fixed/3964-a-fin-became-a-reset-after-an-outage.md).

**How it showed.** The relay's uplink was dead from 3 to 73 s into the stream. The program had all its bytes and a clean end at 8 s. The destination had all its bytes, and an error at 81 s.

**Cause.** Not traced, and the capture was not kept. The error came sooner than in bug 3964, where the kernel gave up a closed socket's FIN after about 100 s. So the relay's socket probably ended in another way, which `TCP_USER_TIMEOUT` does not govern.
That fix was tried only on Linux 7.3, and its own case only on loopback.

**Test.** None. `./run bench promises --again` has the seed.
