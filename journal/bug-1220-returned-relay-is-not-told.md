# Bug 1220: a relay that was taken for dead keeps its destinations waiting

**Found by** a tester (a model), on the running programs, while trying to break the fix of bug 920.

**How it showed.** A relay was cut off for 8 s. The client reset a chat's program ([bug 1102](bug-1102-cut-off-relay-loses-its-streams.md)), but over a minute after the relay's return the destination had no error. It gets one after 920 s, where it used to be 58.

**Cause.** The client drops such a tunnel unless its relay holds bytes beyond a gap. No flow is left to carry its farewell, so the relay takes the silence for an outage. A client of 0.5.0 that gives up after 45 s leaves its relay likewise.

**Not fixed.** The client could keep every such tunnel, as it does one with a gap. But after each real crash every user of that relay would then start some 50 more visits, just when the others take its load.
A few spaced farewells would cover short cuts. Neither was built, since either needs measuring under load.

**Test.** `ClientTest.ARelayThatWasTakenForDeadIsToldSoWhenItReturns` is expected to fail.
