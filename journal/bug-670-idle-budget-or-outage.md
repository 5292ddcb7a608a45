# Bug 670: the idle budget's pauses come out of a stream's time in an outage

**Found** by the author of the [idle budget](idle-budget.md), and measured by a reviewer (both models). It brings [bug 207](bug-207-own-pause-counts-as-silence.md) back.

**How it shows.** In virtual time, a user whose only decoy has visits of 1.2 MB kept a stream idle. Outages of 12 s reset none of 40 such streams, those of 15 s one of 40, and those of 38 s six of 10. Each got an error.

**Cause.** The client pauses for up to 38 s, and both ends give up within a minute of the last visit. With such decoys only two of three can hold:

| Give up | Price |
|---|---|
| A stream waits 45 s in an outage | This bug |
| 100 MB an hour | With a visit every 10 s, idling on visits of 500 KB costs 198 MB an hour |
| No destination waits a minute | Not built. The client would tell its relay of the pause, and the destinations of one that has gone would wait up to 86 s |

**Test.** `IdleBudget.AStreamOutlivesAnOutageWheneverThatBegins`, expected to fail.
