# What the fixes after 0.3.0 cost: the runs that failed or were spoilt

Subject: Scale, and versions compared

The sound runs of the client are in [client-runs.md](client-runs.md#against-version-030), and the [index](../README.md) lists the others. All ran on 32-core AMD EPYC VMs without IFMA, slower than those of the full-size figures.
The versions took turns, with seeds 7101, 7102 and 7103.

## The tap at 40 Gbps

`./run bench tap --rounds 1`. The wire carried 44 to 76 Gbps flat out, and the rig needs about 70, so the lanes' own queues were measured. Every run missed targets. No frame was harmed, and no other hello taken for a tag.
The third run of 0.3.0 was offered only 35.5 Gbps.

| | 0.3.0 | 62eb63f |
|---|---|---|
| The VM's wait for its host, s, with the relay's runs below | 348, 34, 54 | 79, 183, 12 |
| Flat out, Gbps (the wire) | 50.4 (75.8), 41.7 (60.0), 34.7 (44.0) | 42.4 (61.7), 41.0 (59.9), 42.2 (64.1) |
| Carried, Gbps | 38.4, 38.5, 33.2 | 38.8, 39.2, 38.4 |
| The wire's own p99, µs | 87, 76, 69 | 72, 70, 71 |
| Added at p99, µs: standard | 72, 69, 86 | 70, 69, 79 |
| Paused | 80, 60, 65 | 57, 75, 76 |
| Killed | 56, 75, 77 | 73, 72, 74 |
| Upgraded | 67, 77, 67 | 81, 79, 78 |
| No relay | 83, 67, 73 | 72, 68, 53 |
| Flood | 53, 62, 15 | 28, 11, 6 |
| Slow checker | 77, 73, 70 | 70, 38, 58 |
| Full table | 55, 81, 79 | 45, 39, 79 |
| Tags found, % | 88.3, 99.5, 78.4 | 99.4, 99.1, 99.7 |
| Tokens found, % | 98.9, 100, 97.3 | 100, 100, 100 |
| The same in the flood | 99.7, 100, 100 | 100, 100, 100 |
| One core at 64 bytes, % of bare XDP: all for decoys | 82, 60, 77 | 75, 62, 90 |
| None for decoys | 86, 78, 82 | 98, 75, 100 |
| p99 at 100,000 frames/s, µs (bare XDP) | 15 (16), 12 (14), 26 (17) | 43 (16), 20 (18), 22 (15) |
| Memory as reported, MB | 1,981 | 6,294 |

The last figure is wrong. The daemon now keeps its programs loaded, and with them a second descriptor for each map, and the benchmark added up descriptors. It now counts each map once.
Half of the figure fits the 2.5 KB for each of `max_flows` that the manual gives; it has not been measured again.

## An overloaded shard

`./run bench relay --only pages --taps 2 --rates 25` was far more than a shard of that machine carries.

| | 0.3.0 | 62eb63f |
|---|---|---|
| Pages carried a second | 14.2, 15.2, 17.3 | 15.6, 16.7, 19.3 |
| Failed, of 550 | 170, 0, 0 | 0, 0, 0 |
| Median, against direct | 4.59, 4.50, 4.13 | 5.40, 4.60, 3.61 |
| Wire | 3.03, 3.66, 3.37 | 3.04, 3.03, 3.17 |
| Flows left plain, % | 11, 52, 44 | 50, 46, 37 |
| Of those, refused as `unknown_distance` | 0, 0, 0 | 213, 310, 258 |
| Shard, ms a page | 65, 64, 56 | 62, 58, 51 |
| HAProxy in the bulk runs that followed, offloads off, Gbit/s | 1.83, 1.76, 1.79 | 1.61, 1.64, 1.68 |

## Pages

At b66f7db `./run bench pages` broke down: it waits until a client has only one socket, and the client had come to keep a netlink socket too. It now counts TCP sockets alone.

At 916eb7f `bulk` and `crowd` then ran, but `browsing` had not ended when the run was stopped at 440 s. With 0.3.0 all three took 380 s. The cause was not traced.
That part now also lets users with no decoy that has room try a page, which can take minutes. `kill`, the other parts and the other beds were not run.

## Probes

The rough path ran as a lab of its own, on 6 cores, and the other probes on 10.

| | 0.3.0 | Later |
|---|---|---|
| Seed 7101, all probes: comparisons that differ | 0 of 71, on 3,432 ordinary and 2,943 refracted flows | 1 of 73, at b66f7db |
| Seed 7102, `--probe 'altered hello' --seconds 25`: the server hung up, ordinary; refracted | 177 of 829; 156 of 314 | 179 of 833; 154 of 314, at 916eb7f |

So the altered hello differed in both versions while all decoys were added up.

An earlier run: `./run bench probes --seed 38417`, at 3274abf, tried all 37 probes on 4,169 ordinary and 3,457 refracted flows. **Of 69 comparisons one differed, the rough path**: 51% of ordinary flows showed reordering and 40% of refracted ones, and 25% and 27% showed loss.
On three other seeds the shortfall was 5 points at most. Two causes are known, and mended since: that version reordered nothing in the first round trip after a pause, and held packets for a range of times where the lab's path has one ([journal](../bugs/fixed/0022-too-little-reordering.md)). Timers and odd records did not differ.

## The fixes of bugs 391, 395, 411, 412, 416 and 417

Together they show no clear cost. Three runs of each commit in turn, on a 32-core AMD EPYC VM with Linux 6.18.44. The fixes of bugs 426 to 428 came later, and were not timed.

`./run bench pages --seed 7351 --visits 120 --beds mixed --only bulk crowd`, with the transfers cut to 20 MB down and 4 MB up. No page failed. Every run of both commits missed the targets for the median page, the lossless rates and the transfers' wire bytes.

| | 1cacc36 | 87f84b4 |
|---|---|---|
| Crowd's page: median, s | 4.20, 3.90, 4.33 | 4.42, 4.21, 4.12 |
| p90, s | 8.47, 8.32, 8.01 | 7.46, 8.12, 7.56 |
| p99, s | 9.52, 9.28, 9.35 | 10.8, 9.41, 9.11 |
| Wire per useful byte | 1.97, 1.91, 1.92 | 1.90, 1.83, 1.84 |
| Download, Mbit/s | 30.1, 23.8, 27.7 | 28.6, 28.7, 29.5 |
| Upload, Mbit/s | 5.44, 5.05, 4.85 | 5.20, 4.73, 5.50 |
| Client's CPU, % | 10.7, 11.2, 10.6 | 9.66, 10.1, 10.5 |
| Client's memory, MB | 19.5, 19.4, 19.5 | 19.3, 19.4, 20.2 |

`./run bench tap --only standard --seed 7101`, with `LINK_GBPS` at 20. No frame was harmed. Every run missed the targets for tags found, flows sent and rate.

| | 1cacc36 | 87f84b4 |
|---|---|---|
| Flat out, Gbit/s | 52.8, 57.0, 54.4 | 58.0, 57.7, 59.1 |
| The bare wire, Gbit/s | 77.2, 82.9, 85.1 | 87.3, 86.5, 88.5 |
| Added at p99, µs | 7.7, 11.0, 9.6 | 9.9, 10.6, 9.6 |
| Tags found, % | 99.78, 99.98, 99.67 | 99.98, 99.98, 99.97 |

## The fixes after 0.4.0, up to c63ef49

`./run bench relay --only pages --taps 2 --seed 9417 --rates 15 24 28`, three runs of each commit in turn, on a 32-core AMD EPYC VM without IFMA, with Linux 6.18.44.
That kernel's verifier refuses the tap of 0.4.0 (9f973d2), so there `handle_request` was moved into a BPF function of its own. c63ef49 ran unchanged.

The fixes show no clear cost, but three runs this noisy could hide one of several percent. No load failed. Every run missed the target of 120 pages a second.
In two runs of each commit no rate was within the limits, because even at 15 pages a second the median was just over twice the direct one.
At 24 and 28 the later commit's middle run is the slower one, though the ranges overlap. The runs in which the VM waited longest for its host were the worst, for both commits.

| | 0.4.0 | c63ef49 |
|---|---|---|
| The VM's wait for its host, s (the first runs also learnt the profiles) | 52, 22, 15 | 50, 64, 5 |
| Pages a second, within the limits | 0, 0, 14.6 | 0, 0, 14.8 |
| On a full shard | 14.7, 27.3, 23.1 | 22.9, 22.7, 22.8 |
| **15 offered**: carried | 14.7, 14.7, 14.6 | 14.9, 14.9, 14.8 |
| Median, against direct | 2.01, 2.01, 1.91 | 2.06, 2.04, 1.96 |
| p99, against direct | 0.60, 0.63, 0.85 | 0.72, 0.58, 0.68 |
| Wire per useful byte | 1.95, 1.93, 1.89 | 1.88, 1.92, 1.90 |
| Shard, ms a page | 48, 48, 48 | 47, 46, 45 |
| Taps, ms a page | 56, 54, 55 | 54, 53, 51 |
| **24 offered**: carried | 22.9, 22.9, 23.1 | 22.9, 22.7, 22.8 |
| Median, against direct | 2.23, 2.04, 2.07 | 2.13, 2.18, 2.03 |
| p99, against direct | 0.59, 0.61, 0.50 | 0.59, 0.63, 0.68 |
| Wire per useful byte | 1.99, 1.95, 1.93 | 1.97, 2.00, 1.96 |
| Flows left plain, % | 2.8, 0, 0 | 1.3, 5.0, 0 |
| Shard, ms a page | 39, 38, 38 | 39, 41, 38 |
| Taps, ms a page | 41, 39, 41 | 41, 43, 39 |
| **28 offered**: carried | 20.9, 27.2, 25.4 | 25.0, 23.6, 26.0 |
| Median, against direct | 3.40, 2.09, 2.15 | 2.49, 2.83, 2.24 |
| p99, against direct | 0.90, 0.53, 0.61 | 0.81, 0.85, 0.52 |
| Wire per useful byte | 2.80, 1.95, 2.06 | 2.29, 2.44, 2.03 |
| Flows left plain, % | 35, 2.3, 7.3 | 19, 25, 7.3 |
| Shard, ms a page | 45, 33, 37 | 39, 41, 35 |
| Taps, ms a page | 56, 36, 41 | 46, 49, 38 |

The milliseconds are each step's busy cores over the pages that it carried. The direct loads' p99 was 15 to 19 s where it was printed, so the ratios at p99 say little.

## With seats, the small offer and the guided build

`./run bench relay --only pages --taps 2 --seed 759957 --rates 25 30 35`, in turn, on a 32-core AMD EPYC VM without IFMA, with Linux 6.18.44. *Old* is 9f973d2, patched to load there, and *new* is fc7869f.
The host was busy: *wait* is the seconds for which the VM's cores waited for it. Times for a page are by `/proc/stat`, and then by samples.

| run (wait) | offered | carried | failed | median x | p99 x | wire | plain % | shard ms | taps ms |
|---|---|---|---|---|---|---|---|---|---|
| old 1 (586) | 25 | 20.3 | 0 | 3.44 | 1.00 | 2.52 | 29.9 | 45.8/45.4 | 57.3/53.1 |
| | 30 | 19.3 | 0 | 4.96 | 0.95 | 3.02 | 48.1 | 50.0/50.2 | 67.2/67.0 |
| | 35 | 19.7 | 0 | 6.11 | 0.84 | 3.16 | 51.9 | 49.0/49.4 | 71.9/70.0 |
| new 1 (63) | 25 | 22.6 | 0 | 2.48 | 0.69 | 1.88 | 2.5 | 38.2/36.6 | 42.9/30.4 |
| | 30 | 28.6 | 0 | 2.15 | 0.66 | 1.81 | 0.4 | 30.9/30.7 | 35.0/25.2 |
| | 35 | 26.1 | 0 | 4.51 | 0.88 | 1.94 | 2.2 | 34.4/34.2 | 37.9/26.7 |
| old 2 (5) | 25 | 24.4 | 0 | 2.19 | 0.67 | 1.88 | 2.1 | 36.0/34.9 | 37.7/25.1 |
| | 30 | 28.6 | 0 | 2.28 | 0.62 | 1.89 | 4.8 | 32.6/32.8 | 36.1/25.4 |
| | 35 | 27.2 | 0 | 3.82 | 0.56 | 2.60 | 34.3 | 36.1/35.6 | 46.7/33.8 |
| new 2 (667) | 25 | 22.1 | 0 | 2.61 | 0.66 | 1.87 | 1.8 | 38.9/37.3 | 44.4/31.6 |
| | 30 | 15.6 | 0 | 12.40 | 1.19 | 2.11 | 7.5 | 60.7/61.4 | 71.2/63.2 |
| | 35 | 14.3 | 5 | 15.91 | 1.12 | 2.32 | 14.6 | 65.1/65.7 | 81.1/74.8 |
| old 3 (346) | 25 | 16.9 | 0 | 4.67 | 1.23 | 2.95 | 43.4 | 57.0/55.3 | 79.3/79.0 |
| | 30 | 19.6 | 1 | 4.54 | 1.13 | 3.24 | 48.2 | 50.1/50.0 | 73.5/62.6 |
| | 35 | 17.8 | 62 | 7.96 | inf | 3.86 | 55.3 | 55.1/55.4 | 81.2/63.3 |
| new 3 (26) | 25 | 23.8 | 0 | 2.29 | 0.70 | 1.93 | 1.8 | 39.4/38.8 | 44.2/30.6 |
| | 30 | 15.5 | 1 | 10.87 | 1.07 | 2.11 | 6.9 | 60.0/61.6 | 65.9/46.5 |
| | 35 | 16.0 | 0 | 12.14 | 0.96 | 2.11 | 6.8 | 57.6/59.6 | 65.4/47.1 |

No rate of either was within the limits, and **no gain in capacity is shown**, though a tape's replay takes 0.82 of its old time. Past capacity the new shard leaves far fewer flows plain, but twice fell to 14 to 16 pages a second, once with little wait.
That was not traced. Seats may let in more than a real shard can carry: they were fitted in the simulator. The two measures of the taps' time differ by up to a third, which is also untraced, so compare only like with like.

## The tap after 0.5.0

`./run bench tap --only standard --rounds 1 --seed 40913`, three runs of each commit in turn, on a 32-core AMD EPYC VM with Linux 6.18.44. No frame was harmed.
Flat out, the later tap carries about two points less of the wire's rate. Its second run, in which the VM waited longest, missed P3's 50 µs.

| | f41f8b92 | a1f01c0a |
|---|---|---|
| The VM's wait for its host, s | 8, 8, 7 | 2, 23, 1 |
| Added at p99, µs | 34.5, 42.4, 34.4 | 38.9, 59.9, 36.8 |
| Flat out, % of the wire | 67.6, 66.7, 69.2 | 66.2, 65.4, 66.2 |
| Tags found, % | 100, 99.95, 100 | 100, 90.6, 100 |
| Memory, MB | 3,482 | 3,568 |

## Pages and the relay after 0.5.0

`./run bench relay --only pages --taps 2 --rates 22` and `./run bench pages --visits 120 --beds mixed --only bulk crowd`, with seed 573018 and the plain relay. Three runs of each commit took turns, on a 32-core AMD EPYC VM. No page failed.

**Uploads lost a third of their rate.** A page costs the shard and the taps about 5% more, but the VM also waited longer for its host in each of the later commit's runs. The crowd's slowest pages took about a fifth longer. The other ranges overlap.

| | f41f8b92 | 58f56b36 |
|---|---|---|
| The VM's wait for its host, s | 3, 2, 5 | 21, 54, 10 |
| **One shard**: pages carried a second | 21.7, 21.7, 21.7 | 21.8, 21.6, 21.6 |
| Median, against direct | 1.79, 1.77, 1.75 | 1.79, 1.77, 1.76 |
| Wire per useful byte | 1.90, 1.90, 1.87 | 1.91, 1.92, 1.89 |
| Shard, ms a page | 37.4, 34.1, 36.8 | 38.1, 40.1, 37.2 |
| Taps, ms a page | 41.3, 38.9, 40.2 | 43.1, 46.3, 42.4 |
| **Crowd's page**: median, s | 2.81, 2.77, 2.93 | 2.83, 2.78, 2.83 |
| p99, s | 9.02, 8.09, 8.52 | 10.8, 9.37, 10.6 |
| **Download**, Mbit/s | 30.3, 29.7, 31.1 | 27.7, 28.9, 30.3 |
| **Upload**, Mbit/s | 5.74, 5.70, 6.08 | 4.01, 3.88, 3.63 |
| Client's memory, MB | 21.6, 21.7, 21.8 | 22.0, 21.6, 22.2 |
