# Bug 2002: a relay that one tap still hears is given up

**Found by** a tester (a model), on the running programs.

**How it showed.** For 8 s one of two taps could reach neither a relay nor the other tap, but still heard a second relay. The first relay's six chats were reset in each of three runs. If the tap lost only that relay, none was.

**Cause.** `RollCall::ask_about_silent_shards` skips taps that do not answer, and silence counts as long as any shard is heard. This is a wider form of bug 1102.

**Fixed** by [the two rules](../../decisions/final-errors.md). A tap's own deafness is silence, which ends no tunnel.

**Test.** `QuietRelay.KeepsItsTunnelsAtATapThatHearsNeither*`.
