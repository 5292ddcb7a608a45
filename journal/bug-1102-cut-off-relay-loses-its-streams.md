# Bug 1102: a relay that is cut off for over 3 s has its programs reset

**Found by** a developer (a model), as what the fix of [bug 1100](bug-1100-paused-relay-loses-its-streams.md) leaves.

**How it showed.** A relay is cut off from the backplane for 8 s, and returns with all its sockets. Its users' programs have been reset, though nothing crashed. What it had acknowledged is still delivered.

**Cause.** After 3.3 s without a word from the relay or its kernel, taps let another relay greet its users, and clients take that for a crash.

**Not fixed.** A machine that is cut off and one that has lost power both send taps nothing, and after a loss of power programs must have their errors within 5 s.
To wait longer would only trade one promise for the other, so it was not tried. A fix needs a second way to the relay, such as other relays asking it over their uplinks, and so a change of protocol.

**Test.** `ClientTest.AStreamOutlivesARelayThatWasOnlyCutOff` is expected to fail.
