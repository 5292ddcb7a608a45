# Bug 402: a successor closes an idle flow late, and its keep-alives are out of step (open)

**Found** by an independent tester (a model) that tried to break the fix of [bug 352](bug-352-no-keep-alive.md), which caused it.

**Showed** with Caddy at an idle timeout of 60 s. The clients were stopped in mid-visit, and the relay crashed 37 s later. In seconds of silence:

| Flow | Keep-alives | Close | Flows |
|---|---|---|---|
| Ordinary | 15, 30, 45 | 60 | 1 in each run |
| Refracted, no crash | 15, 30, 45 | 60 | 88 of 88 |
| Refracted, crash | 15, 30, 53, 68, 83 | 90 | 122 of 122, and 45 of 46 in another run |

When the censor dropped the keep-alives, there were 11 in place of 9, and the RST came after 188 s in place of 151. No byte is lost.

**Cause.** `succeed` counts the silence from the gate's last packet, which may be a keep-alive. So the close can be late by nearly the whole timeout (by reading).
And a new `tcp::Socket` starts its keep-alive timer and its count of unanswered ones afresh.

**Open.** No fix was tried. The socket could start its timer from the gate's last packet. For the close and the count, the gate would have to keep the time of the last data and the number of keep-alives
since the client was heard, and tell the successor. That changes the backplane's protocol. The fix of bug 352 stays: without it every idle flow to such a decoy shows, with no crash at all.

**Tests.** `IdleFlow.ASuccessorKeepsAliveInStep` and `IdleFlow.ASuccessorClosesOnTime` are expected to fail. `IdleFlow.KeepsTheDecoysTimes` passes, with no crash. The count has no test.
