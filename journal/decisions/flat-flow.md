# A flatter speaking flow, and the relay's own time

Subject: A relay's speed

## Problem

A page cost a shard 22.6 ms on a Xeon, of which 13 were in the relay's own code: 10.4 of logic, and the rest ciphers and copies. Their floor was estimated at 4.3, with all caches warm. The aim was twice the pages.
The guess was that the layers cost much: a packet passed through Flow, Voice, Connection, its hidden half and Outbox, and each turn asked all of them for their timers.

## Measuring

The tape has 2,400 flows at 61 pages a second, on the lab's five decoys. `bench-tape --digest` sums up every byte and due time that the shard sends, and no change below moved that sum.

The machine was shared, and one program took from 12.1 to 14.5 ms a page within a minute, so taking turns showed nothing. All variants therefore ran at once on one core, and the figure is the user time of a whole replay.
Four cores gave four such ratios, which agree within 2%. The machine has no hardware counters, so instructions are callgrind's, on a small tape and without AVX-512.

## Changes

| Change | Time, against the same without it | Kept |
|---|---|---|
| One object for Connection and Outbox, inside the Voice; named stages; faults apart; one timer table; a short way through Flow | 0.97, and 0.98 of the instructions | Yes |
| Usual headers at fixed places, checksums in registers, wide sums and MAC | 0.98 to 0.99, and 0.98 of the instructions | Yes |
| A tunnel remembers its last streams, and a route its shortfall | 0.99, and 0.98 of the instructions | Yes |
| Huge pages from a thread's first byte | 0.93 | No: their first touch would make a quiet shard's packets late |
| &emsp;past its first 32 MB, from a reserve that is touched at the start | 0.97 | Yes |
| [A guided build](guided-build.md) | 0.89, and 0.85 of the instructions | Yes |
| Fetching the next flow's memory twelve lines at a time, between the parts of a turn (f411d6b) | 1.015 | No |
| &emsp;and what records need only if the turn may seal one | 1.01 | No |
| &emsp;and only into the second cache | 1.01 | No |
| A pool of 2,048 spare blocks, not 128 | 1.00 | No |
| **All that was kept** | **0.81 to 0.83**, and 0.80 of the instructions | |

So the relay's own time fell by a factor of 1.22, to about 10.7 ms, and is still 2.5 times its floor.

The reserve costs 96 MB for each shard, and hides that much growth from the resident size. A relay with a low `max_megabytes` takes none, and the soak test sets one.

## In the lab

`./run bench relay --only pages --taps 2 --seed 57102 --rates 22 27`, three times in turn, on an idle 32-core EPYC VM without AVX-512. The second column is e24066d with the commits from 5f09680 to 5a4696d,
so it also has a newer client, offer and backplane, and 3% fewer flows for a page.

| At 27 pages a second offered | 9e260bd | With these changes |
|---|---|---|
| Carried | 25.2, 26.2, 25.9 | 26.9, 26.6, 26.4 |
| Median, against direct | 2.27, 1.97, 1.99 | 1.82, 1.88, 1.85 |
| Flows left plain, % | 13.4, 0.0, 4.0 | 0.4, 0.2, 0.2 |
| Failed loads | 1, 0, 0 | 0, 0, 0 |
| The shard's core busy | 0.95, 0.94, 0.89 | 0.85, 0.77, 0.75 |

That rate filled the old shard and not the new, so the new capacity was not measured. Its busy time suggests 1.2 times the old at most. **The aim of twice is missed**, and the roofline was put at 2.8.

The last row's two sides are measured differently. The old bench read `/proc/stat`, which a shard's rounds can dodge, and the new one samples whether a core is halted.
The taps read 0.92 to 1.07 cores by the first and 0.62 to 0.73 by the second, with no work on their speed between. Perhaps the first counts the time in which the host wakes a core. That was not traced,
so compare no busy time across 4111f88.

## Wrong guesses

- **That the layers cost much.** Three of the five objects became one, for 3%. Flow, Voice and Connection remain three classes: the guided build inlines across them, TCP's tests need Connection alone, and Flow has seven other states.
- **That prefetching stalls because it asks for too much at once.** It is a tenth of the profile. Spread over a turn, the same time showed up in the other functions.
- **That memory is most of it.** With 260 flows a page of that tape cost 11.0 ms for 2.6 MB of cover, and with 2,400 flows 13.6 ms for 3.5 MB.

## What is left

Shares of the plain build before these changes, which moved none by much: handoffs 13% (a third of it the draw of a visit), tunnel 12%, prefetching 11%, copies 8%, MACs 5%, AES 4%.
A page has 12 flows and 2,800 turns, and each is cheap. A large gain needs fewer of them, which changes what is sent: better decoys, or a better forecast at the client.
[own-logic.md](own-logic.md) has the next attempt.
Not tried: fetching the flows of a whole batch of datagrams together, and drawing a visit only as far as it is played.
