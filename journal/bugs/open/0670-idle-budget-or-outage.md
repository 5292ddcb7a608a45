# Bug 670: with only heavy decoys, idling costs more than its budget

**Found** by the author of the [idle budget](../../decisions/idle-budget.md), and measured by a reviewer (both models). Keeping the budget brought [bug 207](../fixed/0207-own-pause-counts-as-silence.md) back.

**How that showed.** In virtual time, a user whose only decoy has visits of 1.2 MB kept a stream idle. Outages of 12 s reset none of 40 such streams, those of 15 s one of 40, and those of 38 s six of 10. Each got an error.

**Cause.** The client paused for up to 38 s, and both ends give up within a minute of the last visit. With such decoys only two of three can hold:

| Give up | Price |
|---|---|
| A stream waits 45 s in an outage | Built first. It lost streams, as above |
| 100 MB an hour | **Kept.** With a visit every 10 s, idling on visits of 500 KB costs 196 MB an hour, and a chat 187 |
| No destination waits a minute | Not built. The client would tell its relay of the pause, and the destinations of one that has gone would wait up to 86 s |

**Tests.** `IdleBudget.AStreamOutlivesAnOutageWheneverThatBegins`. `.BoundsIdling*` and `.BoundsAChat*` are expected to fail.

No fourth way was found: contact needs a flow that is taken over, and a flow cannot be shorter than its visit.
