# The relay's past runs

Subject: A relay's speed

The method of `./run bench relay`, and its runs before version 0.5.0. [docs/design/relay.md](../../docs/results.md#a-relay) has the figures that stand.

## Measured

`./run bench relay` pins one shard to a core, and checks every byte. That core runs the program, its system calls and the kernel's receiving
for it, and no other host's work. Its ports are polled, as a network card with interrupt moderation is. Busy time comes from 400 samples a second of each core, and the relay is the one that packages hold.

| `--only` | Method |
|---|---|
| `pages` | A *crowd*: hundreds of real client cores in a few processes, on the kernel's TCP and the standard links, with split routes, offloads off and the shipped defaults. Taps and stock decoys have cores of their own. In a step each new user loads one page, and 16 of its 22 seconds count. Up to five steps search for a full shard and then for the limits, or `--rates` lists them |
| `overload` | The same at 1.5 and 3 times what fills the shard, and with the excess from new users. `--slow` takes the sanitizer's build as the relay, which is easier to overload |
| `bulk`, `connections` | Beside HAProxy 2.6 (TLS 1.3, X25519, 256 KB buffers, one thread), with the link simulator only on the way to the decoy. Work is divided by busy time. A connection is a new flow and a new stream of 100 KB. A shard sends whole frames, so offloads help it only toward destinations |
| `shards` | A *tape* of a shard's inputs, recorded in virtual time from the real cores and replayed with no kernel. `./run bench tape` replays one, and records it anew when the shard has changed |
| `room` | The core alone, in virtual time |

The crowd's pages have the sizes and round trips of HTTPS, but are not encrypted a second time. Its links work in ticks of 0.3 ms, and were 1 to 8 ms late
at p99 up to a full shard. The limits are 2x a direct load at the median, 3x at p99, and 2 wire bytes for each useful one. The whole run takes 17 minutes on 32 cores.

### One shard

One run of `./run bench relay` (seed 535426) at 3274abf, on a 32-core AMD EPYC VM with AVX-512. No load failed in the two steps shown.

| Taps | **Pages a second, within the limits** | Median; p99, against direct | Wire | Shard; taps, ms a page | The most in any step |
|---|---|---|---|---|---|
| 2 | **41.5** | 1.98; 0.57 | 1.86 | 22; 15 | 45.0, at 2.04x |
| 24 | **36.7** | 1.99; 0.60 | 1.89 | 24; 28 | 39.9, at 2.50x |

The target of 120 is missed. The median is near its limit at any load: lighter steps gave 1.89 to 2.09x, so another run may find a much lower rate within the limits.

| Figure | Measured | Target |
|---|---|---|
| Bulk per core, offloads off; on | 2.02; 2.93 Gbit/s, or 0.82; 0.50 times HAProxy | 2 times, missed |
| New 100 KB connections a second, per core | 1,223, or 1.22 times, from a core that was 59% busy | 3 times, missed |
| Gate closed after the offer, p99, at 80% load | 2 to 3 ms, with the rig's ticks and polls | 1 ms and the backplane, missed |
| Eight shards against one, on tapes | 6.7 times | 6.5 |
| Memory for 20,000 tunnels and 80,000 flows | 1.2 GB; 2.5 GB with 64 KB buffered for each tunnel | 4 GB |
| A new flow on a full shard, against an empty one | 1.09 times | 1.25 |

A shard pays by the packet, where a proxy hands the kernel 64 KB at once, and nearly half of its bytes are cover that carries nothing new. Of its busy time, 38% is its own code,
23% sending frames, 24% receiving and reading, and 15% timers, sleeps and page faults.

| Offered, against a full shard | Useful Gbit/s | Frames that the rig lost | With `--slow --rates 12 --seed 1`: useful Gbit/s | Frames lost |
|---|---|---|---|---|
| 1 | 0.87 | 741 | 0.21 | 0 |
| 1.5 | 0.80 | 3,515 | 0.27 | 0 |
| 3 | 0.64 | 110,971 | 0.24 | 25 |
| 3, two thirds from new users | 0.48 | 811,739 | 0.21 | 0 |
| &emsp;admitted users' p99, against direct | Over 1% timed out | | 0.46x | |

At three times capacity the targets are 90% of the peak, and a p99 within 3x. The shipped build misses both, with 73% and 55%, but there the rig is overloaded too: refused flows are plain visits, which filled the decoys' cores.
The slow build, whose load the rig can make, keeps 91% and 79%, and serves its admitted users as before. Useful bytes are counted as the relay reads them from destinations.

### Against 0.3.0

Three runs of each version in turn, with seeds 7101 to 7103, on slower 32-core EPYC VMs without IFMA. Pages are `--only pages --taps 2 --rates 10`, which keeps the shard 63% busy; none failed.

| | 0.3.0 | b66f7db |
|---|---|---|
| Median page, s | 2.99, 3.22, 2.79 | 3.19, 3.41, 2.96 |
| The same, against direct | 1.82, 1.90, 1.72 | 1.97, 2.01, 1.87 |
| Wire | 1.89, 1.81, 1.85 | 1.86, 1.84, 1.87 |
| Shard, ms a page | 66, 66, 63 | 63, 65, 65 |
| Taps, ms a page | 72, 69, 67 | 70, 69, 71 |

| `--only bulk connections --seconds 4`, per core | 0.3.0 | 62eb63f |
|---|---|---|
| Bulk with offloads off, Gbit/s | 0.89, 0.73, 0.91 | 0.47, 0.53, 0.98 |
| With offloads on | 1.40, 1.17, 1.42 | 1.36, 1.71, 1.15 |
| New 100 KB connections a second | 537, 578, 594 | 474, 658, 518 |

A page takes 0.2 s longer with every seed. The second table's VM waited much for its host, so it cannot tell whether the two low bulk figures are the version's. [The journal](cost-of-fixes.md) has those waits, and runs that overloaded the shard.

### Against 0.1.0

`--only pages --taps 2 --seed 1 --rates R`, three times alternately, with 2087eac under the same rig, on a slower 32-core EPYC VM. Each version was offered the rate that fills its shard. No load failed.

| | Offered | **Carried** a second | Median, against direct | Wire | Flows left plain | Shard; taps, ms a page |
|---|---|---|---|---|---|---|
| 2087eac | 16 | **15.9, 15.7, 16.1** | 2.41, 2.03, 2.05 | 1.94, 1.92, 1.89 | Under 1% | 59; 58 |
| 3274abf | 26 | **26.1, 26.4, 25.7** | 2.12, 2.13, 2.36 | 2.31, 2.23, 2.36 | 6, 4, 14% | 37; 42 |

**A full shard carries 1.64 times the pages of 0.1.0**, against a target of 3, and relay and taps take 0.67 times the CPU for a page, against 0.5. Neither version kept the limits in these steps, and the present one
was the further over on wire. In an earlier series it carried 26.9 within them, which 2087eac never did. [The journal](../decisions/load-rig.md#a-starved-machine) has that series, half of which the VM's host spoilt.

| Where the gain comes from | |
|---|---|
| Saturation | None. At 13 pages a second, dividing by its busy time gives 2087eac 15.9 to 16.4, which is what it carries |
| The scheduler | No fewer bytes, and more on a full shard. An eighth fewer flows: 11.3 a page against 12.9, which was not timed apart |
| The data path | All the rest. The shard sends 0.99 to 1.09 Gbit/s of cover against 0.52, and 1.7 times the useful bytes |

[journal/decisions/load-rig.md](../decisions/load-rig.md) has the rig's design and its check against the standard lab, and [journal/decisions/relay-core.md](../decisions/relay-core.md) and
[journal/decisions/backplane-io.md](../decisions/backplane-io.md) the data path's.
