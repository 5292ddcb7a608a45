# Bug 2001: connections to a paused relay's control port reset its users

**Found by** a tester (a model), on the running programs.

**How it showed.** While a relay was stopped for 15 s, a host on the backplane opened and closed 4,097 connections to its control port. All six chats were reset after 8.5 s. With the pause alone, none was.

**Cause.** Taps tell a stall from a death by a handshake with that port. A stopped process's accept queue fills, its kernel then drops SYNs, and `Liveness::count_silences` takes that for a lost machine.

**Fixed** by [the two rules](../../decisions/final-errors.md). Probes that draw no answer no longer count as a death.

**Test.** `QuietRelay.KeepsItsTunnelsThroughAnySilence*`, whose kernel first accepts and then falls silent.
