# Bug 402: a successor closes an idle flow late, and its keep-alives are out of step

**Found** by an independent tester (a model) that tried to break the fix of [bug 352](0352-no-keep-alive.md), which caused it.

**Showed** with Caddy at an idle timeout of 60 s. The clients were stopped in mid-visit, and the relay crashed 37 s later. In seconds of silence:

| Flow | Keep-alives | Close | Flows |
|---|---|---|---|
| Ordinary | 15, 30, 45 | 60 | 1 in each run |
| Refracted, no crash | 15, 30, 45 | 60 | 88 of 88 |
| Refracted, crash | 15, 30, 53, 68, 83 | 90 | 122 of 122, and 45 of 46 in another run |

When the censor dropped the keep-alives, there were 11 in place of 9, and the RST came after 188 s in place of 151. No byte is lost.

**Cause.** `succeed` counts the silence from the gate's last packet, which may be a keep-alive. So the close can be late by nearly the whole timeout (by reading).
And a new `tcp::Socket` starts its keep-alive timer and its count of unanswered ones afresh.

**Fix.** The gate [notes](1006-successor-forgets-the-back-off.md) when bytes were last sent or acknowledged, and the close counts from that. It also notes the last keep-alives, and each tap tells when it last heard the client.
The successor's timer runs from the last keep-alive, and those since the client was heard count as unanswered.

**Cost.** An OwnReply is 8 bytes longer, which a relay of 0.5.0 passes over.

**Tests.** `IdleFlow.ASuccessorKeepsAliveInStep`, `.ASuccessorClosesOnTime` and `DesertedFlow.ASuccessorCountsTheDeadRelaysKeepAlives`.
