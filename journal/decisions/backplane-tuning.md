# The backplane's thresholds and corner cases

Subject: The backplane

[backplane.md](../../docs/reference/backplane.md) has the protocol, and `src/wire/backplane/messages.hpp` each field. These are the smaller rules, as of 0.5.0.

## Messages

- A Stray goes by the relay until its tap knows the gate. A relay drops one that is over 5 ms late.
- A tap passes a Reset only on a closed flow, and at most 200 ms late. One that knows no MPLS labels for the client hands it to the gate.
- A first claim that is repeated over 1 s after the offer only asks whether it has won.
- A gate gives a flow another owner only by a claim, and only after it has sent an Orphan at that epoch. An Orphan holds the will for its first second, and is repeated at every tick, later every 250 ms.
- Deposed is sent only if no Emit of that datagram passed.
- A tap that misses a shard sends Hearsay every 250 ms, to the other taps in turn.

A WatchReply from a tap that is not the gate, and a ClaimReply at epoch 1, end before the fields that would be empty. Watch and Claim are padded, so that no
answer outgrows its request by more than the 88 bytes that every driver leaves XDP.

## Joining

**Emits** that are due within 30 µs of each other at one gate share a datagram, whichever flows they are of. None waits for another. The gate
checks each by itself, forks the frame once for each, and cuts every copy down to its own packet. Every 2 s a shard sends each of its gates
Measures of 3,372, 3,096, 2,972 and 1,972 bytes, and fills datagrams up to the longest that arrived in this round or the last. So no setting
names the MTU, and a switch that carries less than the ports do loses only Measures. If the MTU is lowered under load, joined Emits are lost for up to 4 s.
A shard also sends each tap that it hears a Measure of 1,972 bytes, every second or, with over four taps, in turn. After five in a row are lost, its pings report full load to that tap's route group. Losses on a [full link](../../docs/reference/backplane.md#priority) do not count.

**ACKs** need no answer before the decoy would have given one. A shard that gets 6 a millisecond from one tap sends it Collects every
millisecond, until that falls below 3, and the tap holds its ACKs and other short packets meanwhile. Each keeps the time at which it passed, so the relay's TCP
does what it would have done.

| A client's packet | Goes to the owner |
|---|---|
| A packet of up to 512 bytes that is no SYN, FIN, RST or second try, if the decoy's round trip is at least 1.5 ms more than two of the backplane's | In the next page |
| Anything that follows a held packet of its flow | In a page too, so that it keeps its place |
| Anything else | At once |
| Anything, after 20 ms without a Collect, or with 64 pages waiting | At once |

Nothing is joined while the backplane [loses datagrams](../../docs/reference/backplane.md#loss).

A shard sends by AF_XDP, to the next hop that the kernel's tables name, so its host's firewall, IPsec rules, queueing discipline and captures do not see most of what it
sends to taps. It uses its UDP socket where that hop is not on Ethernet, where the port led to no tap when the relay started, or where another program has the port's queue; the log tells of the last two. It keeps a hop that the kernel forgets at a loss of carrier, so a cut does not last until the next ARP request.
It never moves to a wider route on another port, such as the default one, so nothing leaves by the uplink while the backplane's port is down. A tap sends only by its backplane port.

## Measuring the queue

Every 60 ms a shard sends each of its gates a Measure with no padding. By how much that takes longer than a ping, it learns the packets' queue, and sets its [seats](../../docs/design/overload.md).
Other taps get one with each long Measure. A link where one is lost or 25 ms late counts as full, and those links share one more every 60 ms. So a shard with no flow rations too.

## Pings

A tick is 15 ms. An idle shard sends one ping a tick, however many taps there are, so pings grow with the nodes and not with their pairs.

| A shard pings | When |
|---|---|
| A gate of flows that it claims or owns | At every tick, unless it has just sent an Emit, which counts as much. Twice, for two ticks after a ping was missed |
| A tap that owes an answer, or is not ready | At every tick, five times. Then in turn, and such taps share one more ping a tick. |
| A tap that sends it packets | Every 250 ms, for the clock offset |
| Any other tap | In turn: every 360 ms with 24 taps. Fleets of up to seven shards ping every tap at every tick. |

Each tap pings the next two by id at every tick, and the others in turn. It asks every shard for a ping when one of those two misses two, so
that a dead tap is noticed before a flow has to wait for it. A tap that starts empty asks the shards that it has not heard. A shard
believes only its own pings, so that request is authenticated but need not be fresh: a replay costs two pings a tick.

A tap tells a relay's death from its own absence by hearing other shards without a gap of 45 ms. Turns go by the shards that are listed, so few may be left to fill
them. A tap that has heard no shard for half a tick therefore asks the last one for a ping, and after a whole tick one shard of each live relay.

A ping which says that its sender does not hear the tap is no sign of life. So a relay that is cut off in one direction fares as one that is cut off in both.

Pings also carry the [leases](../../docs/operate/silent-taps.md), and no turn is then longer than 360 ms.

| Message | Has |
|---|---|
| A tap's ping | A time stamp of the receiver's, from which that has the sender's lease. Whether the sender lacks at most the flows that it was left out of. |
| A pong to a tap | Whether it has a lease from its ping's time stamp, and whether the sender needs one itself. A digest of the sender's decoys, by which a WatchReply can say that every tap would fence the flow's. |
| A shard's ping | Up to four taps that do not answer it in time, and one that it has seen in series. Whether it has lately left the receiver out. |
| A pong to a shard | Up to four taps on which the sender gives its word, and its roster. The word counts only under the same roster. |

## Loss

One lost copy would make a flow fall back, and one lost Emit skips an IP ID. So a shard counts the pings to each tap that go unanswered.
While that is between 0.6% and 10%, pongs wait in no queue and the shard is under 50% busy, it sends that tap each Emit three times and all else but pings twice, and its pings ask the
tap's daemon for a second copy of each Tagged and of each watched packet. That triples the shard's traffic to that tap, and the tap counts
the copies as replays. Heavier loss and queues mean congestion, and nothing is repeated then.

A gate passes no packet that lies beyond the decoy's last byte until the owner's first bytes have come, so no loss opens a gap at a handoff.

## Times

| What | Time |
|---|---|
| A gate gives up on a silent owner after | 60 ms, or 1 s if [its kernel answers](../../docs/design/relay.md) |
| A shard takes a tap for silent, after the first request that it did not answer | 65 to 80 ms |
| An owner gives up its flows at a gate that answers no ping for | 2 s |
| A flow that has no relay is dead after | 4.2 s |
| A tap takes any other silent peer for dead after | Its turn and 80 ms |
| A gate takes a first claim, after the watch | 26 s |
| A watch lasts | 30 s at its gate. Elsewhere until its end is known, or the flow is 270 s old |
| A tap inquires about a watch | Every 250 ms, once its relay has restarted or is silent. For a live relay's, from 26 to 36 s after the SYN, or from 5 to 15 s once it has held up a packet |
| An owned entry lasts, after the last Claim or Own | 120 s, and until the flow is 270 s old. While it is in doubt, 130 s after the client's last segment |
| An owner gives up a flow whose renewal a tap has not answered for 40 s | If it is over 140 s old |
| A released watch blocks a late Watch for | 2 s, and 12 s at the gate |
| A closed entry lasts, after the decoy's last packet | Three times the decoy's longest pause, from 10 to 130 s |
| A closed entry lasts, if the relay sent the last ACK or the client a reset | 60 s |
| A closed entry lasts, after the client has tried again | 130 s |
| A closed entry lasts, if either end may have missed its reset | Until 270 s after the flow began, since Linux's initial sequence numbers wrap at 275 s; at least 130 s |
