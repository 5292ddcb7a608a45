# Bug 1103: a tap's new daemon gave a paused relay up

**Found by** a developer (a model), as what the fix of [bug 1100](1100-paused-relay-loses-its-streams.md) left.

**How it showed.** A relay had been paused for 2 s when the taps' daemons restarted. They let another relay greet its users, which resets their streams.

**Cause.** A daemon asked a relay's kernel only if it had itself seen that relay fall silent.

**Fix.** A daemon asks every silent relay that it has not yet counted as gone, by the rule of [bug 1226](1226-paused-tap-gives-a-paused-relay-up.md).

**Cost.** As there.

**Test.** `QuietRelay.KeepsItsTunnelsThoughATapsDaemonStartsInMidStall`.
