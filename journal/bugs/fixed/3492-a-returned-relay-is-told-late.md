# Bug 3492: after a long cut, a relay heard of a reset late or never

**Found by** a second reader (a model), who put back the deleted test of [bug 1220](1220-returned-relay-is-not-told.md).

**How it showed,** in virtual time. A program reset its stream while its relay was cut off. After a cut of 700 s the relay had not heard of that within a minute of its return, and after one of 800 s it never did.

**Cause.** Since [errors are final](../../decisions/final-errors.md), such a tunnel is kept, and gets probes in place of reminders. With no stream left, those came an eighth of its silence apart, with no bound.

**Fix.** They come at least every 45 s, as reminders do, unless the client is backing off.

**Test.** `ClientTest.ARelayThatWasCutOffHearsOfAResetWhenItReturnsAndDrawsFewVisitsUntilThen`.
