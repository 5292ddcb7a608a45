# Bug 120: downloads locked a shard for good

**Found** by an independent tester (a model) that tested the core.

**Showed** with no fault: one user's 200 downloads on a relay with `max_megabytes = 16` took it to 115% of that. It refused every flow from then on, and every stream
on the shard was reset after 45 s, a bystander's too.

**Cause.** A stream's 32 KB of send buffer was counted when it was admitted, and again when it filled. And a full shard refused all flows, though only a flow can empty a
buffer or bring a close.

**Fix.** The buffer counts once. Flows may always have a tenth of the memory, so no count can lock the shard; it may pass its limit by that much.

**Tests.** `AdmissionTest.StreamsThatFillTheirBuffersLeaveRoomForOtherUsers` and `FullBuffersDoNotShutOutEveryFlow`.
