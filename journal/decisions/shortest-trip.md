# How near a queued flow may be played

Subject: Looking like the decoy

## The problem

Behind other people's queues an ordinary flow's later trips are mostly shorter than its handshake's. Ours never were ([bug 3420](../bugs/open/3420-a-steady-round-trip-on-a-queued-path.md)), because what looks like a queue may be a longer path ([bug 3491](../bugs/fixed/3491-a-queue-on-a-rare-longer-path.md)).
Chromium had no score on such paths since relays [play queues](playing-queues.md).

## Why the taps' readings cannot lower a flow's floor

Take a route of 10 ms whose gate reads a queue of 6 ms, and a flow that shows 16. It may share that queue, or lie on a path of 16 ms with none. The relay sees the same in both cases, so a rule that speeds up the first answers too soon in the second.
More matches only make the mistake rarer: two sawtooth queues that are out of step differ by a constant for a second on end. So the readings give a flow's movement, and only its own packets give its floor.

| Source of a lower floor | Verdict |
|---|---|
| The decoy's silenced answer, which is a third trip | Kept. The gate already sends it to the relay, for its tickets |
| The quickest way up plus the quickest way back, by the decoy's timestamps | Kept, with 1 ms for their rounding. A SYN-ACK that may be a SYN cookie gives no way up, since its timestamp is up to 63 ms early |
| The route's least trip, for every flow | Measured below, and not kept: it reopens bug 3491 |
| The longest floor among the route's ordinary flows | Not built. A tap sees whole trips only of flows that cross it both ways, and a new path is in no history |
| Probes that draw the decoy's resets | Not built, as before. Each is a packet that P1 must stop |

In a model of the lab's queue, with flights 100 ms apart, the floor lies 6.5 ms above the path on average with two trips, 4.8 with three, and 3.8 with the ways taken apart.

## Each change alone

`./run bench classifier --clients 6 --seconds 330 --queue-ms 10 --arms 4` with Chromium, on five shared cores of a Xeon, and scored by `lab.classifier.compare`. Bits of each visit's seed chose its arm.
An arm has about 1,100 flows, and is good to 2.5 points. The profiles have 123 recordings of each decoy, so repetition alone scores about 70%. Only rows of one run compare.

| Run | Added in turn | All features (d²) | The server's timing (d²) |
|---|---|---|---|
| Seed 4104, hosts 72% busy | Nothing | 84.6% (3.90) | 82.2% (3.73) |
| | One wait for the whole of the client's flight (kept) | 82.5% (3.86) | 82.2% (3.65) |
| | The third trip (kept) | 78.1% (2.66) | 76.0% (2.20) |
| | The route's least in its place | 72.2% (1.43) | 68.5% (1.11) |
| Seed 4106, hosts 58% busy | The flight's one wait, and the third trip | 76.0% (1.94) | 70.9% (1.40) |
| | The ways taken apart (kept) | 72.8% (1.58) | 67.5% (0.87) |
| | Answers follow the gaps between writes (kept) | 72.4% (1.33) | 63.4% (0.62) |
| | [The present load](present-load.md) (kept) | 71.9% (1.31) | 66.5% (0.81) |

**The flight's one wait.** The client's Finished and request had been given the wait of its handshake, and the segments that came after the takeover that of the played queue. So one flight was torn apart by milliseconds.
The server's third gap on `app` was 7.1 ms at p90, against an ordinary 2.8, and is now 2.6. The total moved by no more than chance.

**Answers behind a queue.** A queue drowns every reaction that holds a round trip, so the [closed loop](closed-loop.md) had been off on such routes. The gap between two of the server's own writes holds none.
Queued flows now feed that comparison, and their answers take its correction. On `app` the median time from a bare ACK to the next data was 0.26 ms against an ordinary 0.32, and is now 0.37. So it overshoots by nearly as much, but its lower quartile fits: 0.13 against 0.10, from 0.02.

## Before and after

Two valid runs with two arms, on new seeds. The sawtooth had no part in the design. Both predate the bound of [bug 3840](../bugs/fixed/3840-a-late-hello-showed-a-short-trip.md), which costs some of the gain on a route with few flows.

| `--queue-ms 10` | Hosts busy | All features, before; after | The server's timing |
|---|---|---|---|
| Seed 4111, 220 s, 1,090 flows an arm | 57% | 76.0%; **65.5%** | 73.4%; 59.5% |
| `--sawtooth`, seed 4112, 200 s, 1,240 flows | 49% | 79.9%; **76.3%** | 78.4%; 73.8% |

Scores grow with size, so these do not compare with a published run's.

In `refract-sim --seed 5100 --runs 30 --queue-ms 10`, with faults, none of 8,994 flows was answered too soon. Two runs showed bug 13.

## Wrong guesses

- The first run had three arms, by a remainder of the seed. A relay changes the seed's top bits when it fits the first records, so the labels of `app` and `news` were mixed, and the floor seemed not to matter. `--arms` needs a power of two.
- A model put the third trip's gain at 1.7 ms of 6.5, which seemed too little to build. It removed nearly half of the distance to the unsafe design.

## What is left

- The floor. `echo_excess[min]` still scores 61% alone on `news`.
- Played queues are too smooth where readings are few. Over 25 to 140 ms ours moved about three quarters as far as real ones, since a straight line joins readings that lie a round trip apart. Nothing was tried.
- A slow queue gains least, since all three trips meet nearly the same length.
- A successor plays no queue, and keeps the handshake's trip.
