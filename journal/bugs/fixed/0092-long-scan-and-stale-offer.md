# Bug 92: a long scan on the thread that pings, and a healthy flow offered to a successor

**Found by** a reviewer (a model), by reading. Neither has been seen on the real programs.

**Cause.** When a shard was lost or a tap came back, the daemon read the whole table in one go, and sent no ping or offer meanwhile. And it read an orphan's epoch after it had found it an orphan, so a flow that had just been claimed was offered
at its new owner's epoch. A claim also wrote the new owner before that owner's boot number.

**Fix.** The table is read 1,024 buckets at a time, with pings and offers in between. The epoch is read first. A successor's claim clears the boot number before it swaps the owner; that window is too narrow for a test.

**Cost.** None. The last orphan of a full table is still found only when the sweep ends.

**Tests.** `Sweep.*`.
