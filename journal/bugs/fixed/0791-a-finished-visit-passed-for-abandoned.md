# Bug 791: a finished visit passed for abandoned

**Found** by a tester (a model): some plain visits to `photos` idled for seconds after their last answer, until Apache closed them. No real visitor did that.

**Cause.** A client that closes before an answer is complete leaves by its own clock, so its profile holds the visit's whole length as a timer. The learner judged that by times, which it shifts by the capture's
distance from each end. One handshake's ACK was 3.1 ms late, so a close 0.2 ms after the last answer seemed to come before it. That visit had taken 9.3 s on a lossy link, and every draw of it then lasted as long.

**Fix.** An answer that the closing segments acknowledge was not abandoned. The same rule now decides whether a request overlaps the last.

| Learned from | Draws of 400 that closed by such a timer, before | After |
|---|---|---|
| Both ends' captures | 4 | 0 |
| The clients' | 8 | 0 |
| The decoy's | 129 | 0 |

Stored profiles keep such timers until they are learned again. Test: `Learner.TakesNoAnswerForAbandonedThatTheCloseAcknowledges`.
