# The decoy's present load, and what carries the rest of the score

Subject: The classifier

## The problem

A server's short gap is work and a wait for a core. A recorded gap holds the wait of another moment, and the [closed loop](closed-loop.md) gives only the load of the last minutes. [The client](chromium-tells.md#the-wait-from-the-present-load) already took its waits from its own machine.

## How much there is to gain

Captures at the five decoys, with about 2,200 of Chromium's visits on hosts that were half busy, show how far one reaction foretells another. These are rank correlations with the server's work on a hello.

| With | Correlation |
|---|---|
| The same connection's next reaction | 0.07 to 0.24, by decoy |
| Another hello, up to 30 ms later; about 100 ms; 1 s | 0.28; 0.19; 0.13 |
| About 3 s later; 10 s; 30 s | 0.13; 0.09; 0.03 |

So the present load explains about 4% of a gap's variance, and is gone within seconds. A tap's report, which leaves every 2 s, is too late for it. The flow's own handshake is fresh, and exists on split and queued routes too.

## The design

The relay ranks the time from the decoy's ACK of the hello to its first record among the last 32 of that kind. For 3 s, one in four of the server's short gaps is drawn at that rank, in place of the recorded one.
That gives about the measured correlation. Ranks are even, so each gap keeps its distribution. Two earlier designs stretched gaps by the handshake's time, and [lost](signal-by-source.md#relay) because they moved the mean.

The order of the steps is settled before any rank is replaced, so the client and a successor draw the same visit without knowing the load. A censor who makes many tagged flows can shift the ranks, but only within the profile's own gaps.

| Paired arms, Chromium, five shared cores | Without | With |
|---|---|---|
| Calm, seed 4109, 1,950 flows an arm, hosts 85% busy: all features; the server's timing | 86.3%; 84.9% | 85.3%; 83.5% |
| `--no-jitter`, seed 4103, 1,200 flows, 76% busy: the server's timing | 92.1% | 90.7% |
| [Queued](shortest-trip.md#each-change-alone), seed 4106, 1,100 flows, 58% busy: all features; the server's timing | 72.4%; 63.4% | 71.9%; 66.5% |

**No gain is beyond chance,** as the correlations foretold. The first two beds were overloaded, and their scores are mostly the relay's packets waiting for the simulated backplane's core.
It is kept because it cannot move a mean, and a real site's load swings more than the lab's. That is not measured.

## The client's short gaps

[The last study](chromium-tells.md#the-whole-product) suspected that recordings are slow, since a recorded browser logs its keys and is captured. On this Xeon they are not.

| Median, in ms | Recorded | Ordinary, in a busier run | Ours, in that run |
|---|---|---|---|
| The Finished on `app` | 0.39 | 0.57 | 0.55 |
| The `SETTINGS` acknowledgement on `app`; on `news` | 0.14; 0.19 | 0.13; 0.17 | 0.33; 0.32 |
| The close on `app` | 1.8 | 4.6 | 2.5 |

A client that logged each step's lateness showed where its time goes:

| Step | Late by, p50 and p90 | Cause |
|---|---|---|
| The preface | 16, 127 µs | |
| The first request | 88, 269 µs | Spelling the offer |
| The `SETTINGS` acknowledgement | 35, 378 µs | Our own wait for a core. Its drawn gap, with the added waits, was 170 µs |

The request's 72 µs are a quarter of Chromium's gap there. The client now begins that step sooner by the median of its own work on it.
In the calm run above the gap's median went from 0.79 to 0.66 ms, against an ordinary 0.66. The client's timing as a whole did not move: 59.1 and 59.4%. As first written it had [a race](../bugs/fixed/3920-a-flow-closed-instead-of-sending-its-offer.md).

Making the request at once and holding it was tried first. It is exact, but it seals the first frames earlier in virtual time too, and five seeded tests then missed their limits. The lead changes nothing in a simulation.

A browser's close slows down far more with load than its acknowledgement does, and we add waits to both by one rule. On the EPYC all three gaps had been 0.16 to 0.4 ms too long. That did not show here, and its cause is still unknown.

## What carries the rest

A calm, valid run of the build before these changes (6 clients, 240 s, seed 4101, 1,710 flows, 2.7 for each recording) scored 76.1%, with a d² of 2.29. The script alone had 1.19, the server's timing 1.18, TCP 0.41 and the client's timing 0.22.
That bed's relays share their cores, and its profiles are small. These features recurred in four runs, or were traced:

| Feature | Alone | Cause |
|---|---|---|
| Repeated lengths on `news` | 76% | Few recordings. [Counts](counts.md) address it |
| Our shortest gaps are shorter: on `photos` 3% of bare ACKs follow another within 5 µs at p75, against 0.5% | 57 to 70% | Probably that a shard sends all that is due within 30 µs together, and more after a late wake-up. Nothing was tried |
| The server's window on `photos` at byte 128,000 | 51 to 66% | Probably not the relay's. Ordinary uploads had less in flight there and more repeats: they share the uplink with each other, and ours take turns |
| `app`'s fixed order of steps | | As before: a successor finds its place by counting bytes |
| `news`' first packets | | Their spread after the request was wider both ways, as was the client's own gap before that request. Not traced further |

Apart from the repetition, none of these stands out. The rest of the signal is spread over many small differences.

## libcurl, and the probes

`./run bench classifier --persona libcurl --seconds 390 --seed 918273` at c110bba6, with the plain relay on a quiet 32-core EPYC VM, scored **70.0%** (68.9 to 71.1) on 6,546 test flows. Hosts were 31% busy, and the controls passed.
That misses the aim of no more than 0.5.0's 68.0% (66.9 to 69.1). That run had another seed and a Xeon, and the two builds were not paired, so it is not known whether the product got worse.

By decoy it was `news` 74.8, `app` 74.2, `feed` 64.4, `files` 61.9 and `photos` 58.1. No feature scored over 62% alone. Among the strongest, the client's gaps were again too long on this kind of machine: on `feed` one early gap was 3.8 ms against 3.4.

`./run bench probes --seed 4110` tried all 37 probes, on 4,470 ordinary flows and 3,636 refracted ones. None of its 77 comparisons showed a difference.
