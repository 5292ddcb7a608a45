# Bug 170: a short pause lost an opening stream whose destination accepts once

**Found** by an independent tester (a model) that tried to break the fix of bug 20, which caused it.

**Showed** when a relay paused for 2 s between its connect and its confirmation, and the destination took one connection, as an FTP data port does: 11 of 5,738 streams
under repeated pauses, and none with clients of 0.3.0. The program was told "refused".

**Cause.** On a mere doubt the client reset an unconfirmed stream and dialled through another relay. It must dial again that soon, for a new stream to work within 2 s of a crash. It need not reset.

**Fix.** A stream keeps one dial in each tunnel that it has asked. The first to be confirmed wins, and the others are reset. A refusal stands only when no dial is left,
whichever came first: the relay that paused may wake and be the one that is refused.

**Cost.** Just after a crash, a refusal waits until the dead relay is known to be gone: up to 5 s, or 45 s if no other relay greets its flows.

**What cannot be fixed.** A destination that serves its first connection, and leaves its listener open, lets its kernel complete the second too. Both relays then confirm, and nothing tells
the client which is served. Only waiting out every pause before a second dial would avoid that, and a pause may last 3 s where a new stream has 2 s.

**Tests.** `SecondDial.*` and `AcknowledgedDial.*`.
