# Playing a flow that has met a queue

Subject: Looking like the decoy

**Problem.** A flow was played at its route's learned distance, and stayed plain if both trips of its own handshake lay over 1 ms outside that. The lab's paths had no queues, so that seemed to cost 35 flows in 52,000.
A tester (a model) put other people's traffic on the way to the decoys, and found 12% plain at a mean queue of 2 ms and 30% at 10 ms. Refused flows become whole plain visits and lengthen the queue, which is why the fleet had collapsed at 248 pages a second.

**The rule that was wrong** was to take a flow's own trips as a test of the route. They are the best evidence of that flow's way, and the route's samples only refine them.

## The bed

`--queue-ms` in the lab and in `refract-sim` gives each direction between a tap and a decoy a queue with half of that mean. Its length is drawn for every 100 ms, is zero three times in ten and otherwise exponential, and moves in straight lines.
That shape is assumed, not measured on a carrier's link. It is a function of the time alone, so that every thread of the link simulator plays the same queue.

## Options

| Option | Result |
|---|---|
| Refuse, as before | See the table below |
| Play every such flow at its own trip for life (the tester's ten lines) | Cures the refusals. A real flow speeds up as the queue drains, and this one never does |
| Let every such flow decay to its route's distance | Not built. A longer member of a bundle, or a route that has grown, looks like a queue, and the flow would then be answered sooner than its decoy could. One such flow convicts its user |
| **Follow the route's newest flow, but only if the flow's own two trips show a queue that moved** | Kept. After a change of route the newest flows are long too, so nothing falls. A flow whose trips agree keeps its own distance |
| Let all flows follow, those that met no queue too | Not built. One stall would delay every flow of the route until the next handshake, on calm paths as well. It needs a tap that reports the present round trip of ordinary flows |

The queue is added only where a packet's departure is drawn. A first plan changed the connection's delay itself. When that fell, timers would have lain in the past, and a shard counts late timers as overload.

## Figures

`refract-sim`, tagged flows that were refused for their distance:

| Runs | Before | After |
|---|---|---|
| 12 with no fault, from seed 7000, no queue | 1 of 5,452 | 0 |
| The same, 2 ms | 452 of 5,606 | 0 |
| The same, 10 ms | 1,293 of 4,142, and 26 streams were dialled twice | 17 of 5,558 |
| 90 with faults, from seed 5100, no queue | 22 of 38,361 | 15 of 38,669 |
| The same, 10 ms | 8,848 of 33,685 | 422 of 36,430 |
| That, once a prompt hello gives a new route its first sample | | **10 of 37,454** |

The runs with faults had no violation, and only bug 13's flaws, before and after.

Real daemons, `./run bench relay --only pages --taps 2 --rates 2 --queue-ms 10 --persona chromium`, in turn on three cores of a busy machine:

| Seed | Before: plain; median against direct; wire | After |
|---|---|---|
| 88101 | 15.6%; 1.81; 2.23 | Spoilt: the host withheld 16 cores, the links ran 65 ms late, and 18 loads failed. No flow was refused for its distance |
| 88102 | 9.8%; 2.12; 2.49 | 0.0%; 1.78; 1.88 |

With the later fixes, at 6 pages a second, and with the two side by side on 16 cores each. Both had the new client's core:

| Seed | Before | After |
|---|---|---|
| 91311 | No result: the run printed no step, and that was not traced | 0.1%; 1.87; 1.75 |
| 91312 | 5.9%; 1.88; 2.15 | 0.0%; 1.76; 1.87 |

## The classifier

**On queued paths the classifier tells nearly every refracted flow, before and after the cure.** On calm paths it scored [77.2%](chromium-bed.md), in another run with 24 clients.

Both builds ran at once on a quiet 32-core VM, each with 16 cores, 12 Chromium clients and the plain relay: `./run bench classifier --against CHECKOUT --queue-ms 10 --seed 7311 --seconds 420`.
They differ by more than the cure. This is one run, at a sixth of full size.

| | Before, 5b999a08 | After, ca4b422b |
|---|---|---|
| Refracted against ordinary | **99.9%** (99.6 to 100.0), 2,052 test flows | **99.5%** (99.1 to 99.8), 1,714 test flows |
| Training flows | 3,360 | 3,690 |
| The lowest decoy, `feed` | 99.4% | 98.8% |
| Caught at 0.1% false alarms; 20 flows pooled | 99.8%; 100% | 84.6%; 100% |
| The proxies' flows that stayed plain | 746 of 7,612, or **9.8%** | 58 of 7,043, or **0.8%** |
| Those against ordinary | 80.3% (76.3 to 83.7), 446 test flows | 57.1% (32.6 to 78.6), only 14 |
| Control: ordinary against ordinary | 50.9% | 50.6% |
| Control: 1 ms of delay, which should reach 75% | 50.5%, missed | 60.1%, missed |
| The four other planted flaws | 87 to 99.7% | 87 to 100% |
| Hosts busy | 39% | 37% |
| Frames late on the internet's links; on the backplane | 0.98%; 0.02% | 0.21%; 0.03% |
| Median page | 4.5 s | 4.0 s |

So the cure keeps flows from staying plain, and does not hide them. One feature, `timing.server.clock_lag[std]`, still scores 90 to 98% alone on four decoys. On `app` its median is 4.7 for ordinary flows and 1.7 for ours, as it was before the cure.
That fits a round trip that stays steady while ordinary ones wander. Our servers' packets also come closer together: on `photos` the median of `timing.server.gap[p10]` is 0.009 against 0.69, which scores 97% alone.
Neither cause was traced, and no calm run was made beside this one. The queue's shape is assumed, so a carrier's link may give another score. The queue probably hides the planted millisecond.

## A wrong guess

The tester had found that a duplicated SYN seems to be answered sooner than it is, and let only a hello shorten a way. A hello can be duplicated too. In seed 7006 the report of its first copy was lost, the second copy's trip was 1.5 ms short,
and the relay answered sooner than the decoy could. It now takes both trips to shorten a way.

## What is left

The rule that followed the route's newest flow has since been [replaced](playing-queues.md). This was the state before that.

- Flows that met no queue in their handshake keep a steady round trip, while ordinary ones wander. So they did before. The classifier scores 99.5% on such paths.
- A successor keeps the distance that the flow started with.
- A second reader (a model) found two ways to an early answer ([bug 3490](../bugs/fixed/3490-a-queued-flow-is-answered-too-soon.md)). [Bug 3491](../bugs/fixed/3491-a-queue-on-a-rare-longer-path.md) is what remains of them.
