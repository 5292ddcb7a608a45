# Bug 1102: a relay that is cut off for over 3 s has its programs reset

**Found by** a developer (a model), as what the fix of [bug 1100](1100-paused-relay-loses-its-streams.md) leaves.

**How it showed.** A relay is cut off from the backplane for 8 s, and returns with all its sockets. Its users' programs have been reset, though nothing crashed. What it had acknowledged is still delivered.

**Cause.** After 3.3 s without a word from the relay or its kernel, taps let another relay greet its users, and clients take that for a crash.

**Why it stayed open.** A machine that is cut off and one that has lost power both send taps nothing, and after a loss of power programs must have their errors within 5 s.

**Tried.** The client believed another relay only after 40 s. The stream then outlived the cut, and every test of the 5 s after a loss of power failed. It was undone.

**Not built.** Other relays could ask the silent one over their uplinks. But the fleet need not know a relay's public address, and a relay accepts no connection there. Nor would it help where one link carries both ways.

The uploads of programs that have closed are now kept ([bug 1367](1367-cut-off-relay-loses-closed-uploads.md)), on every system (bug 1611). Under Wine, in a cut of 10 s, three closed uploads of up to 4.7 MB lost every byte before that fix, and none after it.

A program that writes, is reset, and closes later with no further call never sees its error. Only as much of its upload arrives as the flows of the farewell carry. It cannot be told from a program whose first request awaits an answer, and which must have its error.
The same holds behind a forwarder on the client's machine that turns a close into a half-close, as ssh does. That is from reading.

**Fixed** by [the two rules](../../decisions/final-errors.md). A tap gives a relay up only when its kernel refuses, so a cut ends no stream. The goal of 5 s after a loss of power was wrong, and now counts from the restart.

**Tests.** `ClientTest.AStreamOutlivesARelayThatWasOnlyCutOff`, `QuietRelay.KeepsItsTunnelsThroughAnySilence*`, `tests/lab/test_relay_cut.py`.
