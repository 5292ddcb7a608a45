# Carrying the lab's frames

Subject: Testing

The test kernel has no netem, so a program has to delay, shape and lose packets. Its own errors end
up in every figure, and the classifier can see 20 µs.

## Ports: veth and a packet ring, not TAP devices

With TAP devices the simulator learns a frame's time only when it wakes and reads it, which on this
virtual machine takes 100 to 250 µs from idle. A packet ring has the kernel's stamp from the
sender's core, so waking late to read costs nothing and only the release can be late. veth is also
where XDP runs natively. This was decided by argument; the TAP variant was not built.

XDP can send into a veth only if the far end has GRO on, and GRO would merge segments. With
`gro_max_size 1` it merges none.

## Threads: by client, not by port

48 clients making 300 ordinary visits a second, about 1.3 Gbps, on 32 shared cores:

| A thread serves | Late at p50 | Late at p99 |
|---|---|---|
| A set of ports | under 128 µs | 0.5 s |
| A set of clients | under 64 µs | 16 ms; 0.5 ms at 120 visits a second |

A frame that is sent into a veth runs the receiver's TCP on the sender's core. Every acknowledgement
came in by the censor's one port, so one thread did all five decoys' transmitting. Sharing by a
frame's lower address puts all of one client's hops on one thread, and keeps each rate limit in one
place with no lock.

`perf` then showed 39% of the time in waking other cores and in sleeping, 45% in the hosts' network
stacks, and under 10% in the simulator's own code. So there was nothing to gain from batching sends.

## Neighbours

The kernel's neighbour table is shared by all namespaces and holds 1,024 learned entries, which 24
taps and 150 relays would overflow. On the internet side every interface has one MAC address and ARP
off. On the backplane the entries are permanent, and those do not count.

## The backplane, and the handoff's tail

`bench handoff` has a target of 1 ms over the backplane's delay at p99. It is missed.

| Attempt | Relay load | p50 | p99 | Offers won with 4 ms of slack |
|---|---|---|---|---|
| One backplane thread that spins, on a busy machine | 69% | 0.23 ms | 10 ms | 84% |
| The same, with links, relay and hosts on separate cores and builds held back | 80% | 0.29 ms | 19 ms | 67% |
| Five real-time threads, by pair of addresses, with no spinning | 82% | 0.35 ms | 2.5 ms | 99.8% |

The wrong guess was that waking from idle made the tail, and that spinning would cure it. Sharing by
the lower address gave all of a relay's datagrams to one thread, and a spinning thread cannot be
real-time, so the internet's threads preempted it. The last attempt changed both at once. What is
left has not been split between the simulator, which is up to 1 ms late at p99, and the relay.
