# Bug 3106: a lone user's downloads were cut on a poor link

**Found** by a tester (a model), on the real programs.

**How it showed.** Of five downloads at once on 3 Mbit/s with 2% loss, two or three ended with an error within three minutes. nginx logged "client timed out while sending" for all five; the others were still being served from the relay's buffers. Direct downloads were not cut.

**Cause.** The relay read the first 2 MB at full speed, so its kernel took up to 8 MB more. It then lowered its limits, and the server saw a shut window until all of that had drained at 40 KB a second.

**Fix.** The window [starts narrow, and reading never pauses](../../decisions/read-ahead.md#the-second-design-start-narrow-and-never-pause).

**Tests.** `StuckStreams.SlowDownloadsAreReadWithoutAPause` and `TcpSocketTest.ItsWindowStaysNarrowUntilItsReadersRateNeedsMore`.
