# The relay's corner cases

Subject: A relay's speed

These are the details behind [docs/design/relay.md](../../docs/design/relay.md), as of version 0.5.0: corner cases, tuning constants and the reasons for small rules.

## Shards

A shard first reads the backplane, then builds every packet that is due, and then moves users' bytes, at most 128 KB for one tunnel in a
turn. Streams give way only to packets that fell due within 1 ms of their asking, so a full shard grows late, and refuses flows, before it
starves them. Deadlines are kept to the nanosecond. A packet is built up to 0.5 ms before it is due, when the shard is awake anyway, and
waits in front of the socket. From 70% busy on, a shard works in rounds: it polls its backplane port, reads and sends only every 191 µs, or sends with a claim, and looks at destinations every millisecond. `--rounds yes` or `no`, or `REFRACT_ROUNDS`, overrules the load, so that the classifier can compare the two. The mean of that delay is measured and made
up for, but the classifier's score is that of shards which are less busy.

A full shard has thousands of flows, and each is out of the cache when its turn comes.

| So | In |
|---|---|
| A bare ACK only joins its flow's inbox. The flow takes it up in its next turn, before anything that it causes is due | `relay/speaking/ack_inbox` |
| A client's packet finds its flow by one look into an array, and goes straight to its TCP | `relay/recent_flows` |
| While one flow runs, what the next two will need is fetched | `wire/prefetch` |
| Only the next few deadlines are in a heap, and the rest in a wheel | `relay/timing/timers` |
| Destinations' bytes are read straight into their stream's blocks. Those and the records come from a pool | `wire/block` |
| All other memory comes from mimalloc, in huge pages, if the kernel's `transparent_hugepage` is `madvise` or `always` | `io/relay/heap` |

In a virtual machine the first touch of a huge page can take 6 ms. So a relay touches 128 MB for each shard at its start, or an eighth of `max_megabytes` if that is less, and keeps them.
A shard that grows past 128 MB and its former peak still loses a few races.

A shard that is under 75% busy runs at real-time priority if `RLIMIT_RTPRIO` allows it, which the systemd unit does. Without that it
warns, and other programs on its core can make packets late, which a censor can measure. Watch `refract_relay_lateness_seconds`.

## The decoy's distance

A shard keeps the last 255 handshakes' round trips for each route: a decoy, an up tap and a gate (`relay/timing/distances`). A flow shows two trips of its own, the SYN's and the hello's.

| What | Comes from |
|---|---|
| The flow's path | The route's samples near its quicker trip, if they are six or more, or most of them. Otherwise all |
| Its round trip | The median of those, so it does not repeat the error of the flow's own handshake |
| Its jitter | The spread of the decoy's samples, but no more than the two trips of single flows differ by, since those share a path |

If both trips took longer than any answer would, the flow is played that much later, less 150 µs. If that is over 1 ms, or if its hello was acknowledged much sooner than an answer would be, it stays plain.
So a new path costs each shard about five plain flows. Paths that differ by less than their jitter pass for one, and a flow keeps its distance when its way changes.

## Following the decoy

A profile holds the load of one capture, and a handshake's round trip misleads by tens of microseconds. So taps [time each decoy](tap-corner-cases.md#timing-decoys) on untagged flows,
a shard times up to 25 of its own flows a second with the same code, and each difference moves one part of the imitation (`relay/timing/calibration`).

| Compared | Moves | At most |
|---|---|---|
| From an ACK to the bytes that it releases; for a site that takes uploads, from bytes to their prompt ACK | The distance, but never below what the route's own handshakes allow | 150 µs |
| From bytes to their delayed ACK | The share of timers that fire a tick late | |
| From bytes to their bare ACK | The time until the server reads | From a quarter to eight times, for delays of up to about 20 ms |
| From a request to its answer | Gaps that follow the client's record | The same |
| From one write to the next | Gaps under 4 ms that follow the server's own | The same |

A shard keeps one coarse histogram for each kind and site, which fades by half in 2 minutes or faster. A correction takes 10 s or more, and holds for flows that begin after it.
Without reports nothing moves: a site needs ordinary visitors whose two directions cross one tap. `decoy_reactions_total` shows whether they come. [journal/decisions/closed-loop.md](closed-loop.md) has the figures.

## Admission

A refused flow is a plain visit to the decoy. Limits on the whole relay are split evenly over its shards. [Seats](../../docs/design/overload.md) keep a shard from most of these refusals.

| When | The shard refuses |
|---|---|
| Late, or at 90% of `max_flows` or `max_megabytes`, unless it rations; then only at 6 ms of lag, or once chats alone fill it. Also while its packets queue for 40 ms; at 80% of its descriptors; at `max_tunnels`; draining; or with [no way out](#when-the-trouble-is-the-relays) | New tunnels, before any watch. Taps then choose other shards, unless the backplane is the cause |
| The first row holds, and a flow names a tunnel that it does not know | Its streams. It is greeted and sent away, so that its client learns of the loss. While late or at 90%, it keeps one such tunnel for every 16 flows at most |
| A source is over `new_tunnels_per_minute_per_source` | Its new tunnels |
| It [rations](../../docs/design/overload.md) | Flows beyond a small seat, of tunnels whose turn it is not |
| Late by 6 ms; or at 95% of `max_flows` or `max_megabytes` | Any tunnel's flows beyond a small seat |
| At 90% of `max_megabytes` | Further streams of tunnels that have twelve |
| Late by 7 ms; or at `max_flows` or `max_megabytes` | Every flow, though flows may always have a tenth of the memory. For memory, every new stream too |
| At 90% of its descriptors; at all of them | Further streams of tunnels that have twelve; every new stream |
| A decoy is at its `max_flows` | Flows to that decoy |

A *probe* is a flow whose tag names a relay that is gone. Only a greeting tells its client so, and taps give it to a full shard if none has room. Probes have a quarter of `max_flows` beyond that limit, where only
lateness, memory and the limits on a source and a decoy refuse them. A tunnel that replaces another counts against `max_tunnels` once its client uses it; if the last place has gone by then, the client is sent away.

A tunnel whose client has been silent for 58 s counts no more against `max_tunnels`, and may still be used. With those, a shard keeps up to three times that many.

*Lag* is how long datagrams and timers have waited for the shard, as a mean over the last half second. A stall counts as 10 ms for as
long as it lasts, so a cap on the processor shows though the shard seems idle. A shard is *late* at 4 ms of lag.
The datagrams' wait is the least among the taps heard in the last 80 ms, so the jitter of one tap's link is no load. With one tap it is the least of the last 80 to 160 ms.
While packets queue on the backplane, only urgent messages count.
A late shard takes none of a dead relay's flows. Any other takes them whatever its load, since they have nothing to
fall back to.

## Slow is not dead

When a relay's pings stop, each tap asks its kernel for a TCP connection to the relay's `port`, every 5 ms, and never finishes the
handshake (`src/tap/liveness.hpp`). The backplane's firewall must let that through, or a stall looks like a lost machine.

| The kernel | So the relay | It loses its flows after |
|---|---|---|
| Accepts | Is stalled. It gets no new tunnels meanwhile | 1 s of silence |
| Refuses | Has died | About 30 ms |
| Leaves the first six probes unanswered | Has lost its machine or its link | 60 ms, and twice the longest that an answer has taken in the last 10 s; at most 1 s |

After a stall a shard reads what has piled up before it runs its timers, so it repeats nothing that was acknowledged. It does not
count that time as any tap's silence, and announces its flows again only if it stood still for 0.9 s.

## Tunnels and memory

| Bound | Value |
|---|---|
| A tunnel's streams, rate and buffers | `[limits]` in the fleet file. Half of the buffer is for sending, a quarter for receiving. Under the rate limit, every stream has a turn about four times a second |
| `max_megabytes` | Counts 16 KB a flow, 8 KB a tunnel, 66 KB a stream, all buffers and credit, and what TCP has in flight. It leaves out profiles and the kernel's socket buffers |
| Buffers beyond each stream's 32 KB | Each way, a tunnel gets at most an eighth of what is left below 75% of `max_megabytes` |
| A tunnel with no flow is dropped after | 150 s; 50 s if its client never used it, and 58 s if it left with streams open; but not while it still delivers an upload |
| A client out of touch loses its streams after | 58 s, or at once if it says that it has left. Their destinations are reset, except that a finished upload is delivered first, however long that takes. After 30 s its records may be old ones, so it is back in touch only once its TCP takes one of the relay's |
| Table entries, with closed flows | 3 x `max_flows` |

Through the tunnel a relay hands out tokens, [shares](cover-corner-cases.md#shares) of profiles, the decoy's silenced tickets and newer bundles. A draining relay tells its
clients to open new streams elsewhere, and turns away those of a client that had not heard.

## Egress

Names are resolved at the relay, without search domains. An answer is kept for 5 s, in memory. A shard has at most 16,384 open queries, and drops those whose streams have gone to make room. Up to six addresses of each family are tried,
IPv4 first, each 2 s after the last or as soon as one fails. All attempts go on until 20 s after the last began, and for 30 s at most.

### UDP

Each of a user's [associations](../../docs/reference/tunnel.md) gets a socket for each address family, on a random port that it keeps for all peers. The policy above judges every datagram.
Only an address and port that the user has sent to in the last 5 minutes can answer. A name keeps the first permitted address that it had, IPv4 first, until it has been unused for as long.

| Limit | |
|---|---|
| Associations in a tunnel | 64, each of which counts as a stream |
| Peers and names of an association | 256 and 32. The one unused for longest gives way. |
| Its lookups at once, and datagrams that wait for them | 4; 32, or 16 KiB |
| Rate | Three quarters of the tunnel's, of which they are a part. A datagram counts as at least 512 bytes, and a stranger's as just that. |

The host's firewall must let UDP out from ephemeral ports, and the answers in. Two users of one station cannot send to each other, since the fleet's addresses are refused: their call goes by its TURN server.

### When the trouble is the relay's

A program is told that its destination does not answer only if the relay's way out has worked since the dial began. Any other user's answered dial shows that.
Without one, after a failure or 2 s of silence, the shard connects to three listed decoys, at most once a second, and sends them nothing. A lookup with no answer is checked likewise, by three decoys' names.

| Trouble | A new stream | New users |
|---|---|---|
| No decoy answers for 4 s | Goes to another relay if its dial fails or takes 2 s | Refused until a decoy or destination answers. `/health` says why |
| The resolver answers for no decoy's name | To a name, goes to another relay, or [gets SOCKS 1](../bugs/fixed/0932-a-dead-resolver-refused-everything.md) | Taps prefer other relays. `/health` says why |
| Behind a [NAT](../../docs/operate/station.md) whose address is not named | Goes to another relay | Refused. `/health` says why |
| Out of descriptors | SOCKS 1 | Refused from 80%. An eighth of the limit, 384 at most, is kept for orders, metrics and reloads |
| No port left for one destination | SOCKS 1 | Taps prefer other relays |
| No route to the address's family | SOCKS 1 | Taken |
| No answer for this one name | SOCKS 4 | Taken |

The decoys may only have banned the relay, or a firewall may keep it from them. So while open streams still bring bytes, their silence is no outage until dials to three different hosts have failed in a row.
With no such bytes a ban looks just like a dead uplink. The shard then takes new users for 5 s in every 30, and one answered dial ends the outage.

A relay chooses its own source ports, from seven eighths of the host's ephemeral range as that was at its start, less the reserved ones. TIME-WAIT takes none, unless the destination uses no TCP timestamps.
With Linux's default range one destination can have up to 24,700 open connections from each egress address. It sees a second address only when the first is full.
The system's resolvers are read again every 5 s.
