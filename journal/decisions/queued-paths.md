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

## A wrong guess

The tester had found that a duplicated SYN seems to be answered sooner than it is, and let only a hello shorten a way. A hello can be duplicated too. In seed 7006 the report of its first copy was lost, the second copy's trip was 1.5 ms short,
and the relay answered sooner than the decoy could. It now takes both trips to shorten a way.

## What is left

- Flows that met no queue in their handshake keep a steady round trip, while ordinary ones wander. So they did before.
- A successor keeps the distance that the flow started with.
- A second reader (a model) found two ways to an early answer ([bug 3490](../bugs/fixed/3490-a-queued-flow-is-answered-too-soon.md)). [Bug 3491](../bugs/open/3491-a-queue-on-a-rare-longer-path.md) is what remains of them.
