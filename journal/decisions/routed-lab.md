# A lab with real routers

Subject: Testing

## Problem

The lab's routes were a function of its seed, and a fault moved them before it struck. So no test showed what a carrier's routers do beside a lost tap: how soon routes leave, what is lost meanwhile, and when they return.
A [warden](warden.md) acts through those routers, and cannot be judged without them.

## Decision

`--routed` puts two BIRD 2.0.12 routers around the taps, with BGP, BFD at 3 × 100 ms, and equal-cost routes, in both address families. There is no second set of judges.

- **Routes are read, not drawn.** A process listens to both kernels. At each change it asks for every pair's route, and adds that to the lab's history of conditions. It dates the change from when it last saw none, so a busy machine widens the span and never misses it.
- **The lab's own moves of routes are orders** to the carrier's router, which then filters all routes of that link. A warden's hook can do the same.
- **With no route, the last one stands in the record.** An empty route means "untapped" to the judges, which would excuse a leak.

| Tried | Result |
|---|---|
| Hash by ports, as the first trial did | A judge could only know a set of possible routes, and would excuse more. The hash takes addresses only |
| A seed for each router's hash | Debian 12's kernel has no such setting. One router hashes the protocol too, which makes the two independent |
| `ip route get` | Right for IPv4. For IPv6 with chosen hash fields it named another link than packets took; the test found that, by comparing the record with the gates that granted claims. A real packet is now routed and dropped |
| The checker as it was | Every flow seemed tampered with, since routers lower the TTL and replace the link header that marks a decoy's frames. The checker now expects exactly two hops, and the routers pass the mark on |
| Installing `bird2` | It starts a daemon, and enables it at boot. The package is unpacked instead |

The checker expects those hops even when a test sends all traffic around the routers, so a routed lab cannot yet show the promise check's bypass.

## The baseline, with no warden

`./run bench lost_tap --seed 1`: three taps, four clients with libcurl's persona, and 2,000 ordinary datagrams a second. Each fault lasted 15 s, and struck each tap once. These are the worst of the three, on three cores of a machine with a load of 60 to 110 on 32.

| Tap | Gap in handoffs | Slowest page | Ordinary datagrams lost | At its return | Routes back after |
|---|---|---|---|---|---|
| Loses power | 22.4 s | 25.2 s | 75, within 0.23 s | 0 | 10.8 s |
| Hangs, ports lit | 17.2 s | 17.4 s | 175, within 0.38 s | 0 | 3.6 s |
| Cut off | 15.5 s | 17.4 s | 0 | 0 | Never left |
| 250 ms slow | 14.9 s | 18.2 s | 0 | 0 | Never left |

No page failed, and no decoy was heard on 1,071 handoffs. **Handoffs stop for as long as the fault lasts,** though the routers leave a dead tap within 0.4 s. A [warden](../../docs/results.md#a-lost-tap) cuts that to about 2 s.
The first row's times are from the machine's busiest minute, in which the tap took 7 s to start and raise its ports. The other two tries had their routes back in under 3 s.
