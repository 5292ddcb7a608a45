# Following the decoy in a closed loop

Subject: Looking like the decoy

## Problem

The relay's timing was three quarters of the classifier's signal, and every cure so far had been a constant or a recording. Two runs of the same programs on the same two
machines, ten minutes apart and with the same profiles, gave the server's timing a d² of 0.42 and 0.81. In the second, Caddy's answers came 165 µs later than ours at the median. No replay can know that.

The earlier reason not to build a loop was that a tap sees only a few reactions a second. That counted flows. A flow has 5 to 200 reactions, and a lab of 12 clients gives a decoy 5 to 50 a second.

## Design

| Question | Chosen | Instead of |
|---|---|---|
| Who sees ordinary flows | XDP copies the headers of a share of them, chosen by hash, to a checker | Watching them as tagged flows are watched. That takes their packets out of XDP, against P3 |
| What wakes the checker | Nothing; it reads them with the next hello, or after 100 ms | A wake-up, which would delay only ordinary packets, and so be a tell |
| Who times the relay | The relay, with the tap's code, and the measured delay of its latest ping to the gate | The tap, which would blend all shards' errors, and cost every Emit a lookup |
| What is corrected | Five causes inside the imitation ([relay-corner-cases.md](relay-corner-cases.md#following-the-decoy)) | Moving finished packets, which would leave TCP's own clock and reads where they were |
| How a delay is corrected | A rising function with a knot at each doubling, since load mostly lengthens tails | A shift or a factor. A function of rank would carry an error in the share of slow answers into the quick ones |

## Measured

Each table is one run of `./run bench classifier --arms N` on two 8-core AMD EPYC virtual machines, with 24 clients in all. Scores are cross-validated by client, and good to 1.3 points.

With profiles from an idle lab, which are quicker than the decoy in service (6,000 flows an arm):

| Design | All features | Server's timing alone | d² of that | `app`, server's timing |
|---|---|---|---|---|
| No loop | 70.1% | 66.4% | 0.81 | 77% |
| Distance and timers only | 71.3% | 65.7% | 0.79 | 76% |
| Those, reads and answers; twice, each arm with a loop of its own | 69.0%; 68.1% | 62.3%; 61.3% | 0.41; 0.35 | 70%; 69% |

With profiles from decoys in service, which already fit (5,900 flows an arm, before f8dd894). *Late reads*: when an answer takes over 0.9 ms, six times in ten its read waits too, as a real server's does that has no core.

| Design | All features | Server's timing alone | d² of that | `app`, server's timing |
|---|---|---|---|---|
| No loop | 66.4% | 61.1% | 0.32 | 66% |
| The loop, with gaps between writes too | 66.6% | 62.0% | 0.38 | 66% |
| That, and late reads (kept) | 66.2% | 61.4% | 0.34 | 64% |

So the loop halved the signal of a stale profile, and adds nothing to a fresh one: what it removes there, its own noise puts back. It is kept because no real profile stays fresh.
It is no cure for one: in a later run of four minutes, with profiles from a quite different load, the server's timing still scored 71% against 61% ([classifier-runs.md](../runs/classifier-runs.md#against-2087eac)).
Late reads gain no more than chance. They are kept for what they do to the tail that they aim at: of Caddy's bare ACKs 1% come 2.6 ms late or more, of ours 2.1 ms, and with neither loop nor late reads 0.8.

Two more runs in between had a fault of the learner, which made every hello early. With the features of the opening left out, their d² for the server's timing went from 0.54 to 0.43, and from 0.56 to 0.47.

On two lanes (`./run bench tap --lanes 2`) the tap with its sampling carried 0.70 of the wire's rate, as it had without, added 23 µs at p99 and harmed no frame. It loads on Linux 6.1.197.

## Taking over after the opening

HTTP/2 decoys still scored over 60%, so this was built too (7d5c638, removed in 56b5190). The real decoy serves its tickets, its `SETTINGS` and the first answer. The relay follows, and claims at the second
request; for `feed`, whose second may be seconds away, at the client's last record in 1.5 s. Both ends then skip the server's steps up to there. It was the fourth arm of the run above.

| Takeover | All features | `app` | `feed` | `news` | Server's timing alone |
|---|---|---|---|---|---|
| At the first request (kept) | 66.2% | 68% | 59% | 66% | 61.4% |
| After the opening | 76.3% | 82% | 76% | 76% | 65.9% |

It lost ten points, and made a flow to `app` or `news` wait 0.25 s longer at the median before it carried anything, which wasted 5% and 9% of their bytes. It moves the seam to a place where there is more to
match. The relay must infer a congestion window and a send buffer from a whole answer (`news` then sent 49 KB in its third turn, not 64), and the script's first answer is not the one that the decoy gave.
More work could mend some of that, but cutting the opening out of a capture had gained under four points, and it could hardly win more.

## What went wrong

- **The first loop wound up.** `app`'s real server more often answers just after a client's 35-byte frame, which the timer took for a request. No stretch could remove that, so gaps of 10 ms grew to 24.
  Now short frames ask for nothing, each knot looks only at delays of up to four times its own, and all are drawn back towards no change.
- **The same again** with the time from one write to the next, where a back end's answers outweighed the server's own work, and 1 ms grew to 5 (mended in f8dd894).
- **The 20 µs for a cold SYN were no constant.** The loop moved them by −63 to +46 µs, by decoy, machine and run. They stay as its first guess.

## What is left

- The real reactions are those of the few clients whose route is symmetric, so a lab's loop wanders by 15 to 25 µs.
- A flow meets the load of its own second, and the loop gives that of the last minute.
- A visit's steps keep one order, because a successor finds its place by counting bytes. When one of `app`'s requests comes late, the credit for the next waits behind its answer: 0.40 times a flow, against 0.04.
