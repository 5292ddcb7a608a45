# Bug 3920: a flow closed instead of sending its offer

**Found** in [a record of clients](../../runs/record-after-the-bottlenecks.md), in one flow. The client sent its HTTP/2 preface, and then a FIN where its request was due. No ordinary flow of that record did so. No byte was lost, and no release had the bug.

**Cause.** An offer's request is begun sooner by the time that offers take to spell, and each flow read that time from its decoy whenever it needed it. Two flows' offers were due in one timer. The first was quick, and lowered the time by up to 8 µs.
The second then found no step due, took the timer for its timeout, and ended. The capture has the first flow's offer 0.1 ms before the FIN.

**Fix.** A flow reads the time once, at its start.

**Test.** `Offers.ThatAreDueTogetherAllLeave` lost 7 flows without the fix. It needs timers that are late and a link that delivers in bursts: with exact timers, no two flows met.
