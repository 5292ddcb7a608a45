# A check of the tests that changed with final errors and queued paths

Subject: Testing

A model made this check. It had written none of the changes. It read how tests, judges and the simulator's world had changed since 5b999a08, and tried to break [queued paths](../decisions/queued-paths.md).
Tests that were only added were not read. The labs ran once each, with five users, on three cores of a busy machine.

## The judge of errors

It was held against what [final errors](../decisions/final-errors.md) promise.

| Demand | Finding |
|---|---|
| Every stream survives a cut | `lost` has lost its one excuse, a dead uplink. But the long cut always struck the relay that had just lost its power, and so its users: it met no stream in `absences` 198936. **Mended.** In 487298, seven outlived it |
| An error within 5 s of the restart | The time ran from when the relay was ready, so a slow start lengthened it. **It now runs from when the schedule gives the power back.** The slowest of 15 took 4.95 s, and of 29, 2.74 s. So there is little to spare |
| Or of its removal, or at the horizon | No part of the check has these. Only unit tests do, and that of a removal ends at the tap |
| A killed relay keeps its 5 s | The figure passed with no sample. **It now needs one** |
| The workload says which streams are judged how | It does |
| The old figure is published | It is: 12.95 and 10.74 s after a loss of power of 8 s |

The longer round of faults had also left `absences` four losses of power in place of six, so it now lasts 220 s. Both limits of 5 s are goals, which fail no check. So was the old one.
Run 198936 had one tell, which is described under [bug 2101](../bugs/fixed/2101-a-break-in-a-timestamp.md).

`egress`, in which every stream must now outlive a dead uplink, **failed** in its one run here, with two `long_wait` and two `silent_cut`: [bug 3493](../bugs/fixed/3493-streams-wait-on-after-a-dead-uplink.md).

## Other tests

| Change | Finding |
|---|---|
| The test that a relay is told when it returns was deleted | Its case remains, for a program that resets its stream in a cut. **Put back, and it failed:** [bug 3492](../bugs/fixed/3492-a-returned-relay-is-told-late.md), now fixed |
| A limit of 60 visits in nine minutes of a cut was deleted | A stream now waits, and must hear of a restart within 5 s, so 60 cannot hold. It takes 179. **The limit is now 190** |
| Expected failures that were not strict were deleted, and 14 seeds | Accepted. Bug 34 has no test now |
| Bug 1524's expected failure became a plain test of a model | The bug is still open, and has no expected failure |
| Bug 1943's expected failure was deleted | Accepted, since the operator now states a NAT. One that masquerades and is not stated is still reached |
| The `http://` proxy no longer drops a second, forged answer | Accepted. Real curl and wget are shown to ignore it |
| A request whose program wants no answer has five tries to arrive | Loose, but new. It would pass if four in five were dropped |
| The whole device's stories lost their direct way | `test_stream_ends.py` still has that way |
| Streams and associations wait for a dead uplink; no upload gives way; a removal wins a merge | Each old test demanded the old rule, and its successor demands the new one |
| Tests of stranding, withdrawal, leases and 0.5.0 | They went with their code |

## Queued paths

Reading found two ways in which a queued flow was answered sooner than its decoy could, and an older third. They are [bug 3490](../bugs/fixed/3490-a-queued-flow-is-answered-too-soon.md), and [bug 3491](../bugs/fixed/3491-a-queue-on-a-rare-longer-path.md) remains.
No fault was found in a flow's close or succession. The pointer that `tcp::Distance` had gained made clang-tidy refuse five copies.

Eighteen parts of the change were taken out in turn. The relay's tests failed for only six. New tests catch ten more, among them the frozen queue of a closing flow and the round trip in a will.
Two are left: the queue in a calibration's round trip, and a bound in `all_left_by` that seems never to bind.

| Run | Result |
|---|---|
| `refract-sim` with faults, before the fix: 100 seeds each at 0, 2, 10 and 40 ms, from 3490000 + 1000 × ms | 117,398 handoffs and no violation. 35 flows were refused for their distance. 11 runs had flaws of bug 13, and one of them of bug 407 too |
| After it: 50 of those seeds each | 56,850 handoffs, no violation, 19 such refusals, and bug 13 in 9 runs |
| Real daemons, before it: eight paths that differ by up to 7 ms, one page to learn from | None of 61 flows was refused for its distance. The median page took 4.4 s, against 4.2 on one path |
| The same: `queues` 40279, for 40 s | 264 handoffs under 33 faults, with no violation and no tell |

The simulator has one way to each decoy, and judges an answer by that way when it is empty. So it cannot show bugs 3490 and 3491, nor an answer that is sooner than the present queue allows.
A calibration takes a queued flow's first round trip for its whole life. What that does to its corrections was not measured.
