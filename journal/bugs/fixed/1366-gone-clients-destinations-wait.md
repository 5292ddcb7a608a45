# Bug 1366: a gone client's destinations are reset late

**Found by** testers (models), in records of streams. It was once listed as K35.

**How it showed.** They waited for 65 s or more if flows were frozen, a tap was cut off, or both farewells failed.

**Cause.** A relay that is not told must wait for its horizon, which is now 920 s.

**Fix.** A client that still runs goes on trying to tell it, by the rule of [bug 1220](1220-returned-relay-is-not-told.md).

**Left.** One that was killed, has stopped or has reached its cap sends nothing more, and looks like one that is cut off. That is part of [bug 1107](../open/1107-unreported-crash-shows-late.md).

**Test.** `ClientTest.ARelayThatWasTakenForDeadIsToldSoWhenItReturns`, in which a score of farewells fail. Frozen flows were not tried.
