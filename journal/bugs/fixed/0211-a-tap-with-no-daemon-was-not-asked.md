# Bug 211: a tap whose daemon was away was not asked about a silent relay

**Found** by an independent tester (a model), by reading.

**Showed** in a unit test as bug 64 did: one tap could not hear one relay, and after 3.3 s ended that relay's tunnels, though the other tap heard it. That tap's daemon was stopped.

**Cause.** A tap asked only taps that pinged it, which their daemons do. But it is the data path that hears relays and answers the question.

**Fix.** It asks those that answer its pings. That costs nothing.

**Test.** `OddRelay.OneIsNotGoneWhileATapWithNoDaemonHearsIt`.
