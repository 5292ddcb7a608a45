# Bug 3300: bytes that a relay has acknowledged can follow an error (partly fixed)

**Found by** a developer (a model), by reading, as what [the two rules](../../decisions/final-errors.md) leave. Testers (models) then recorded it after 6 of 1,617 and 18 of 582 errors.

**How it showed.** A destination has stopped reading, so the relay holds part of a request. Then the client is stopped or killed, or reaches its daily cap. Its program is reset, and the destination gets the request when it reads again. At a stop, bytes under way reached even a destination that read.

**Cause.** P2 has the relay deliver every byte that it has acknowledged, and the client reset its programs before it had told the relay anything.

**Fix.** A client that is alive holds each error back until no byte can follow it: the relay has ended that stream, or is dead, or the horizon has passed. A stream that has sent nothing gets its error at once. Relays already ended the streams of a client that has left, so the wire is unchanged, and older relays do their part.

The first draft did not fail such streams at all, and waited for the relay's end. That let the rest of a request leave after the cap, and a stream whose unsent bytes were dropped could end cleanly. Now the stream fails as before, and only the news is held.
A tunnel that was given up went on using tokens, which no other relay can greet, so its relay's death stayed unknown. It now tries both kinds of tag in turn.

**Cost.** At the cap a reset comes about a second later. If the destination has stalled or the network is down, it can take 16 minutes or more, and a program that writes and closes meanwhile hears of nothing, as in any outage. The visits that ask come out of the cap's 2 MB. A stop more often takes a visit of its own, within its 3 s.

**A second fix,** for a half-closed program at the horizon. If its upload is still undelivered after 2 s, and the client sees that its socket is open, the client says that it *waits*. It looks again each second, and says *gone* once the program has closed. The relay treats a program that waits like one that is still writing: it drops the upload before the client's horizon.
That costs an upload whose program closes during an outage of over 15 minutes, if its site has not taken it by then. Plain TCP loses that one too.

## What remains, and why

| Case | Why no rule mends it |
|---|---|
| The client is killed, or its stop's 3 s run out | The kernel resets the program when the process ends. The relay has acknowledged the bytes by then. To drop them breaks P2 and needs word to reach the relay, and to deliver them follows the error |
| The horizon passes while the relay delivers to a slow reader | The client hears nothing, so it cannot tell a relay that delivers from one with no power. It must give an error some time. The relay may drop the bytes of a program that surely waits, and does. But a half-close looks like the close of a program that wants its upload if the client cannot see the socket, as on Windows, or if the outage comes before the notice. And after a farewell the program may have had its error already |
| A running relay is removed by force or by hand, and never reads of it. Or a firewall answers for it with TCP resets | Every packet that taps see is what a dead relay would draw. To believe neither would make each crash a wait of 16 minutes |
| The relay's whole machine stands still past the horizon | Its kernel may send before any timer of ours runs |
| A censor forges TCP's acknowledgements for 16 minutes | This one can be mended, at a price: see [bug 5005](../fixed/5005-a-request-was-done-after-its-error-in-a-one-way-outage.md). Or the client could count its horizon from its last flow that a relay may have taken. Neither was built |

**Tests.** `HeldError.*`, `FinishedProgram.*`. Expected to fail: the last check of `AbsenceTest.NoByteGoesOutOnceAnAbsentClientMayHaveResetItsProgram`, for a half-closed program that is not seen, and `test_no_request_follows_the_error_that_a_forced_removal_gives`.
