# Cheaper load

Subject: A relay's speed

## Problem

On [64 cells](../runs/cells.md) the rig filled before the fleet did. A page cost the link simulators 204 ms, the crowd 130 and the decoys over 60, against the relay's 55.
The aim was 130 ms in all on one machine, with the same pages, cover and users' links, every byte checked, and the shipped taps and relays.

A page is about 7,500 frames on the internet and 2,800 on the backplane. The link simulator copied each out of the kernel and back in, at 5 to 6 µs.

## What changed

| Change | Gain alone, ms a page | What it costs in truth |
|---|---|---|
| Seven users in eight have the simulator's TCP. Their frames still cross `lab-linksim`, and reach the crowd in batches over Unix sockets, each with the time at which it is due | 16: the links 9, the crowd 7 | They send a tenth more ACKs than Linux does, and upload with a fixed window. A crowd that waits over 10 ms for a core delays its ACKs, which `links late` shows |
| The backplane is a kernel bridge, on one machine and unless it has a rate limit | 20 | Its delay of 0.1 to 0.5 ms is gone. The ports' polls still take up to 0.2 ms each |
| The links tick each millisecond, not each 0.3 ms, and a frame leaves at the nearest tick. With mimalloc | 4, together | Up to 0.5 ms of jitter, with no bias |
| The Chromium persona in `spread` | 12 in the decoys, and 6 to 18 in the crowd | None: it is the default. See below |

The [client's own core](client-cost.md) became cheaper at the same time, which is in the crowd's figures.

## Before and after

One shard of b8fecf73 at 14 pages a second with the libcurl persona, on six cores of a busy Xeon VM. The rigs ran in turn. Times are each program's own, in ms a page.

| Rig | Crowd | Links | Far ends | Decoys | Origin | **Rig** | Relay; taps' ports | Flows; wire | Median against direct |
|---|---|---|---|---|---|---|---|---|---|
| Before, three runs | 71 to 92 | 58 to 69 | 31 to 33 | 29 to 39 | 3 | **195 to 234** | 31 to 37; 25 to 30 | 11.3 to 12.3; 1.97 to 2.01 | 2.30 to 3.24 |
| After, three runs | 58 to 60 | 25 to 28 | 31 to 33 | 27 to 29 | 3 | **144 to 153** | 32 to 35; 24 to 26 | 11.4 to 11.9; 1.94 | 1.80 to 1.82 |
| After, all on Linux's TCP, two runs | 63, 70 | 35, 36 | 32 | 28, 29 | 3 | **160, 170** | 33; 25 | 10.9, 11.1; 1.91, 1.94 | 1.86, 1.88 |
| After, Chromium persona and today's relay, at 14 and 22 a second | 41, 53 | 23, 26 | 31, 25 | 14, 18 | 3 | **112, 125** | | 11.8, 13.0; 1.99, 1.95 | 1.63, 1.84 |

**The aim is met with the default persona, and missed with libcurl's.** It is also missed on a slower EPYC VM, where a page cost 270 ms at 54 a second.
The old rig's medians are long because it filled its two cores. So medians compare only on one rig, and `REFRACT_PRODUCT` runs an older version on this one. The relay's cost is the same on all.

Within each of the three runs after, the 194 users with the simulator's TCP waited a median of 1.88, 1.87 and 1.82 times their own direct load. The 30 with Linux's waited 1.90, 1.86 and 1.91.
A whole crowd with Linux's waited 1.89 and 1.90. So the simulator's TCP may flatter pages by 2%. `CROWD_LINUX_EVERY=1` repeats that check.

## Wrong guesses, and what was left

- **The kernel's TCP was thought to be most of the links' cost.** It is a quarter. Each ACK must still enter the tap as a frame, and each of the tap's frames must still be caught.
- **nginx seemed a dear decoy,** at 1.5 ms a handshake. The machine's `openssl.cnf` prefers P-384, so the libcurl persona that the lab captures there sends such a key share, and OpenSSL 3.0 has no fast code for it. With Chromium's X25519 a handshake takes 0.35 ms. The decoys stay stock.
- **`GOGC=800` for Caddy** gave 10 ms against 11, and was dropped.
- **With the bridge, taps lost 2,014 frames in a step.** A relay's bursts held the core that empties a tap's ring, and XDP has no queue. Taps' far ends now go first, and steps lose 0 to 85, against 0 to 835 on the old rig.
- **A packet socket in each of the crowd's processes** was an earlier trial's way. Every frame then runs a filter for each process, and routes, faults and other machines need a second implementation.
- Not tried: whole TCP bursts from the origin through the link simulator, which might save 5 ms. What remains is flat, and mostly cache misses on frames that pass between cores.

## For runs on several machines

- A tap announced its link to every crowd ten times a second, and each crowd rebuilt its tables when any tap was late. Now only its own route group hears.
- Users joined up to 40 s before the load, and a relay drops an unused tunnel after 50 s. Each now loads a first page, which is not counted.
- The tap's one core was up to 90% busy on 64 cells, so it gets two.
- The limit of 64 route groups stays. Two cells share a group, so it allows 128.
