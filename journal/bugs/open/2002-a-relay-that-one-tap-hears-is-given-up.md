# Bug 2002: a relay that one tap still hears is given up (open)

**Found by** a tester (a model), on the running programs.

**How it showed.** For 8 s one of two taps could reach neither a relay nor the other tap, but still heard a second relay. The first relay's six chats were reset in each of three runs. If the tap lost only that relay, none was.

**Cause.** `RollCall::ask_about_silent_shards` skips taps that do not answer, and silence counts as long as any shard is heard. This is a wider form of bug 1102.

**Fix.** None has been tried.

**Test.** None yet, but for that of bug 1102.
