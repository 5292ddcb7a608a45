# Bug 68: paused downloads slowed every other stream (partly open)

**Found** by two independent testers (models): of the client, and under stress.

**Showed** beside 12 paused downloads: 3 MB took about 70 s, against 2 s alone.

**Cause.** Each stream could fill half of what was left of the send budget, even far beyond its credit. A dozen left the others 32 KB for each round trip.

**Fix.** Bytes beyond their credit share only half of the budget. The rest is for bytes that can be sent, so a stream always has its window of 256 KB. The 3 MB now take 9 s.

**What is left.** That is still five times as long as alone. Paused streams also hold the receiver's budget, and credit cannot be taken back. Upward a stream's own window is only 32 KB, so stalled uploads
still slow another about as much as before. A small fixed amount beyond the credit was not tried: credit follows what has been announced, so it would bound every transfer to that much a round trip.

**Why no rule mends it.** A stream that runs at full speed and then stalls cannot be told beforehand from one that goes on, since kernels take megabytes before a reader's stall shows. What it was allowed by then
has been acknowledged, and must be kept. So each stalled stream holds a fast stream's window. A relay gives a tunnel 4 MB upward: for 17 streams to have 256 KB each, it would need more, and a lone upload could have no more than they,
where it now has 2 MB. With a bounded buffer, either some number of stalled streams slows the next, or every stream is slow from the start.

**Tests.** `StuckStreams.LeaveAnotherItsWholeWindow`, and `StuckStreams.LeaveAnotherUploadAsMuch`, which is expected to fail.
