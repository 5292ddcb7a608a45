# Bug 1520: a new stream's deadline moved, and the line has no bound

**Found by** a reviewer (a model), by reading.

**Cause.** After the fixes of bugs 925 and 1104, a stream that had waited for a place still had its clock moved by up to 10 s.

**Fix.** A stream is confirmed or refused 45 s after it was opened, whatever it has waited for. One that gets a place in its last second may so be refused though it was dialled.

**Tried: refusing early.** While a host's page was in line, and the turn was due after the deadline, the client refused further connections to that host at once. One relay in the simulator, with users who browse and chat for 100 s, seed 1:

| | Pages | Failed | They failed after, median |
|---|---|---|---|
| 64 users, 16 Mbit/s | 82 | 0 | |
| ... refusing | 41 | 60 | 62 s |
| 70 users, a shard 30 times slower | 34 | 2 | 10 s |
| ... refusing | 24 | 41 | 45 s |

It lost. A page's first connections look like a chat's and are confirmed, so the refusal hits a page that has already waited, and wastes what it was given. To refuse those first ones, or the tunnel, would shut chats out.
Nor is there a deadline to miss: a small seat confirms every stream in time. So the line is still bounded only by the number of tunnels, and a page in it gets a trickle until its turn.

**Test.** `TenTimesTheLoad.LosesNoStreamAndLeavesNoneWaitingForAMinute` guards the limits in a crowd. It does not reach the moved clock.
