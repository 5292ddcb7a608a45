# Bug 1530: downloads were cut in a long line (eased)

**Found** by a developer (a model), on the real programs, in one run on a busy machine.

**How it showed.** Forty users fetched 4 MB each from a relay with `max_flows = 40`, which four of them fill. Of 49 downloads, 9 arrived, 36 were still under way at the program's limit of 120 s, and one was refused after 10 s.
Three were cut with an error, after 71, 107 and 117 s. The relay took 11 of its 16 MB, and a new user had a page in 2.8 s once the last download had ended.

**Cause.** The server gave up. With 15 users and 15 flows, 4 of 19 downloads were cut, and nginx logged "client timed out while sending". A small seat holds 64 KB, so the relay read only what trickled to the client.
nginx waits 60 s for its socket to take more, and Linux allows that only once a third of the send buffer is free. That buffer had about 400 KB before a stream's first turn, and up to 4 MB after one. The relay's own held 80 KB, and 1 to 2 MB.

**Fix.** Every 5 s, a stream on a small seat reads half of what its kernel holds, and at most 160 KB, beyond the seat's buffer. It stops at 4 MB in the tunnel, or 60% of the shard's memory.
In two further runs no download was cut. In the second the server's sockets were sampled too, and it closed none. Most downloads still outlast the program's 120 s.

**Cost.** Waiting streams take memory: 9.6 of 16 MB there. A turn's buffer is an eighth of what is left under 75%, so on so small a relay it shrinks to 300 KB. Each such stream also wakes every 5 s.

**What stays.** The memory lasts about eight minutes for one stream that has had no turn, and by calculation two for one that has. It lasted 80 s on that relay. No buffer can outlast a line that has no bound.
To give each waiting download its 4 to 25 KB a second would, by calculation, take more than the whole relay in the `crisis` of docs/operate/overload.md. That was not built.

**Since [bug 3106](../fixed/3106-slow-downloads-were-cut.md).** A turn no longer grows a near server's send buffer beyond about 1.1 MB, and the relay's kernel holds 160 KB. So a waiting stream reads a quarter of that every 5 s, and by calculation its memory lasts eight minutes whether or not it has had a turn. A stream whose window was widened still has two.

**Why no fix is possible.** A server needs bytes to be read, the line gives them no way out, and memory is finite. The program gets an error, never a short file as a whole one. A resumed request could mend it, but the relay sees only TLS.

**Tests.** `WaitingDownload.*`. `.ItsServerIsReadOnHoweverLongTheLineIs` is expected to fail.
