# Overload: constants and past runs

Subject: Faults and overload

These add to [overload.md](../../docs/design/overload.md). [seats.md](seats.md) says why seats won.

## The rule in 0.5.0

A turn ends once it has been idle for 1.5 s (3 s at first), or after 15 s if others wait. No stream ends with it, but a call has too little room between its turns. The relay refuses a small seat's flows beyond that pace, after a burst of twelve; it does not limit their sizes.
A new user's whole profiles wait for a turn too, so until then its visits come from the starters.

A shard's *pressure* is the worst of these:

| | 0 at | 1 at |
|---|---|---|
| Its [lag](../../docs/design/relay.md) | 0 | 4 ms |
| Its packets' queue on the [backplane](../../docs/reference/backplane.md) | 0 | 20 ms |
| `max_flows`, `max_megabytes` | 70% | 90% |

It begins to ration when the pressure has been over 1 for 0.6 s. If that is from lag alone, everyone first gets a turn, until 10 s pass with no overload, and it rations only if the lag lasts 3 s more. From then on it varies the number of large seats to hold the mean at 0.55, or under 1 if there are no bursts. Near a full load the number changes slowly. Above 1 no further turn begins, and after 3 s of that, 1.6 cuts the newest turns short.
It stops after 3 s with seats for all who ask. If even a turn now and then is too much, it takes no new user.

Overload should add nothing to the load; the [known issues](../../docs/known-issues.md) list where it does. A relay that is short of time [keeps its flows](../../docs/design/relay.md), announces
none again, takes no other relay's, and repeats no datagram for loss. It serves its streams in turn with its packets, so its records do
not fill with padding.

## The simulator's stations

The shard of `time` is 8 times slower than a real one. On seed 42, at 3 times the users, the p99 within a turn was 6.1 s for `time`, 5.1 s for `backplane` and 5.5 s for `many-relays`.
At a light load the p99 of `backplane` is 1.9 s. With newcomers' search for their first tunnel, that at ten times its users is 6.5 s.

`crisis` is one relay's share, a 150th, of a million users online and 1,700 new ones a second: 6,700 users come within 20 s, and then 11 a second. Each also sends a line every 5 s and waits for its echo.
The relay has four shards, 800 Mbit/s of backplane, and four made-up decoys, one of them a feed. The run takes 12 minutes, and its last 25 s of 50 count.

## In the lab

```sh
./run bench overload [--limit time|flows|memory] [--seconds 20]
```

For each limit the run has one relay shard. Two users download 4 MB again and again, and then a crowd arrives over 20 s and does the same. Every
byte is checked. A user counts as admitted from the first flow that is taken over, and a download that has not ended 45 s after the crowd stops
has failed. One that began before its user was admitted counts only if it succeeds.

| `--limit` | The relay |
|---|---|
| `time` | Comes from the sanitizer build, which stands for a slow machine. A lab runs out of cores before a fast relay does |
| `flows` | `max_flows = 200` |
| `memory` | `max_megabytes = 16` |

### Measured

`--seed 4` at commit bc71cf4, on an 8-core AMD EPYC VM. The `flows` run with 100 users had come to only 6.75 times the limit, with no failure either.

| | `time` | `flows` | `memory` |
|---|---|---|---|
| Users; admitted | 240; 16 | 200; 25 | 200; 30 |
| Demand, if all took what the first two do | | 16 x the limit | 12 x the limit |
| Flows that fell back; that the decoy did not answer | 3,712; 0 | 3,921; 0 | 3,181; 0 |
| Admitted users' downloads; that failed | 181; 0 | 171; 0 | 78; 0 |
| The first users' median download: alone; in the crowd | 1.8 s; 3.1 s | 2.1 s; 2.0 s | 8.4 s; 10.4 s |
| The relay's median load | 88% | 81% | 52% |
| Most flows | 358 | 200 | 171 |
| Most memory: reserved; taken beyond an idle relay's | 47 MB | 39 MB; 48 MB | 9 MB; 14 MB |

At 16 MB the buffers are small, which slows even a lone user.
