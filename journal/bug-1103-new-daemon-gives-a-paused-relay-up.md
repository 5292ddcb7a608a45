# Bug 1103: a tap's new daemon gave a paused relay up

**Found by** a developer (a model), as what the fix of [bug 1100](bug-1100-paused-relay-loses-its-streams.md) left.

**How it showed.** A relay had been paused for 2 s when the taps' daemons restarted. They let another relay greet its users, which resets their streams.

**Cause.** A daemon asked a relay's kernel only if it had itself seen that relay fall silent.

**Fix.** In its first 3.3 s a daemon also asks, five times a second, each relay that it has yet to hear. Once the kernel accepts, the relay counts as stalled like any other.

**Cost.** Up to 16 more SYNs on the backplane for each silent relay, at each start.

**Test.** `QuietRelay.KeepsItsTunnelsThoughATapsDaemonStartsInMidStall`.
