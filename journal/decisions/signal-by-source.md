# Cutting the classifier's signal at its sources

Subject: The classifier

Removing [tells one at a time](tells.md) had reached its end: no feature carried the score. So each source got a measure of its own, and each design was
compared with what it would replace. [docs/design/classifier.md](../../docs/results.md#the-classifier) has the present figures.

The state of a machine had moved one design by up to 16 points between runs. So designs are *arms*: bits of a visit's seed pick one for each flow, and all meet the same machine at the same time.
Unless it says otherwise, a table is one run of `./run bench classifier --arms N` on three 8-core AMD EPYC virtual machines with 12 clients each. Scores are cross-validated by client, on about
5,000 flows an arm, and good to 1.3 points. d² comes from the AUC and adds up over independent causes; 52% is 0.01. These runs had the same 750 recorded visits on each machine, which
overstates repetition on `news`.

## The bed

| Clients on 8 cores | Link threads | Frames over 0.5 ms late, on three machines |
|---|---|---|
| 16 | 2 | 1.4, 2.2, 7.4% |
| 16; idle cores poll on the last two | 2 | 1.2, 1.2, 0.9% |
| 12; idle cores poll | 2 | 0.8, 1.4, 0.6% |
| 12; idle cores poll (kept) | 3 | 0.7, 0.7, 0.8% |

The wrong guess was that fewer clients would be enough. A frame runs its receiver's TCP on the link's thread, so one acknowledgement that releases a burst holds up every other client of that thread.

The first plan gave all machines one profile. They differ in speed by a factor of 1.8, and that run scored 76%: it measured the mismatch. Now each machine learns its own.

## Script

libcurl does not wait for the empty frame that ends an answer. It owes the stream a `RST_STREAM`, and may send that only with its next request. Recombination put that frame after answers that had no such end.

| Design (3c3e8dd) | All features | Record sizes alone | d² of those | `app`, sizes alone |
|---|---|---|---|---|
| Every scene drawn apart | 68.2% | 58.3% | 0.16 | 60% |
| A scene that opens with a late frame follows its own predecessor (kept) | 66.1% | 54.8% | 0.04 | 56% |
| That, and runs of about four scenes with their own pauses | 65.6% | 55.1% | 0.06 | 54% |
| Each visit as it was recorded, with sizes and pauses nudged | 73.5% | 66.2% | 0.73 | 73% |

Runs gain nothing more. Barely changed visits are found again as soon as one is played twice, so that design needs a fresh real visit for every flow, which would load the decoys with all our cover.
What is left is mostly `news`: a profile holds a sample of its rare objects.

## Relay

| Design (3c3e8dd) | All features | Server's timing alone | d² of that |
|---|---|---|---|
| Jitter from the steps between round trips | 66.9% | 62.7% | 0.43 |
| Jitter from the quicker half, which no stall reaches (kept) | 64.3% | 60.5% | 0.31 |
| That, and our own delay to the gate as a mean, not a median | 66.5% | 60.5% | 0.29 |
| That, and a second loop on our delay within bursts | 65.7% | 61.5% | 0.34 |

A real server's slowest bare ACK in a flow was about 1 ms later than ours, because its program sometimes waits for a core. Two designs tried to copy that.

| Design | All features | Server's timing alone | d² of that |
|---|---|---|---|
| Neither (kept) | 67.8% | 63.7% | 0.53 |
| The slow part of a recorded reaction comes before the read, not after | 69.2% | 65.8% | 0.59 |
| Stalls as frequent as the live decoy's handshakes show, in a closed loop | 71.8% | 67.8% | 0.89 |
| Both | 73.2% | 69.4% | 1.00 |

Both moved the mean, which a classifier sees far better than a tail: it averages hundreds of packets. And the mean was already late, by 20 to 45 µs on every decoy.
The relay's only reference is the SYN-ACK, which meets cold caches all along its way, where a packet in mid-flow meets warm ones.

| Taken off the SYN's round trip | All features | Server's timing alone | d² of that |
|---|---|---|---|
| Nothing | 68.9% | 62.7% | 0.42 |
| 20 µs (kept) | 64.6% | 58.9% | 0.19 |
| 35 µs | 67.7% | 61.2% | 0.34 |
| 50 µs | 69.2% | 64.6% | 0.57 |

That is a constant, fitted on this kind of machine, and no design. It shows how exact a relay must be: 15 µs either way costs three points.

## Client

`profile learn` and the client time the same X25519 exchange, and the client's short gaps follow the ratio. The three machines took 28, 38 and 50 µs, and each played another's profile.

| Design (3c3e8dd) | All features | Client's timing alone | d² of that |
|---|---|---|---|
| Gaps as recorded | 69.9% | 62.2% | 0.38 |
| Gaps follow the machine (kept) | 69.8% | 60.7% | 0.26 |

The total did not move, because the servers had changed machines too. Doing the real program's work instead was not built: the client has one thread, so each flow's work would hold up all the others.

## Schedule

A schedule is not a property of one flow. So each of 12 clients had each setting for 200 s, with the same pages, and all three were in use at any time: `--turn`, at 0fc54cf on one machine with seed 5520.
Each arm has 2,600 to 2,900 flows, and is compared with the ordinary flows of its own clients and turn. The links delivered 1.9% of frames late, for all arms alike.

![Score against the median page's time, for three least times between the starts of a user's flows](../../docs/images/spacing.png)

| `--spacing` | Score | d² | Median page |
|---|---|---|---|
| 3 ms (kept) | 64.9% | 0.61 | 3.76 s |
| 100 ms | 63.8% | 0.50 | 4.13 s |
| 400 ms | 62.5% | 0.40 | 4.86 s |

Two points, which is barely more than chance, cost 29% more time. A flow meets its siblings' bytes for as long as they last, however they started. Three earlier runs in a row, with 3, 50 and 200 ms, gave the same two points for 23%.

## At full size

The release scored 75.5% on this bed, and these changes 73.8 to 74.9%. The arms had promised about eight points. Three causes were found later.

- **A score grows with the flows.** One capture scored 65% on either half (3,600 flows, d² 0.6) and 68% whole (0.9); runs five times that size have 1.7. Arms of 5,000 flows rank designs by their largest
  differences. Those that remain are learned only at full size, above all repetition: `news` lengths that recur score 59% alone in an arm and 74% at full size, and no relay's timing touches them.
- **The runs were not paired.** The same programs on the same machines gave the server's timing a d² of 0.42 and, ten minutes later, 0.81. That is more than any one design gained, and the release had one run.
- **The 20 µs fitted one run.** The right figure ranges over 100 µs, by decoy and machine.

[closed-loop.md](closed-loop.md) has the loop that followed from this, and the takeover after the opening.
