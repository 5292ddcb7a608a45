# The tap's corner cases

Subject: Taps

These are the details behind [docs/design/tap.md](../../docs/design/tap.md), as of version 0.5.0: corner cases, tuning constants and the reasons for small rules.

## The verifier

A kernel refuses a program once its verifier has walked a million instructions, and kernels count very differently. So `./run test kernels` boots Debian's 6.1, 6.12 and 6.18 under QEMU,
runs the data path's tests on each, and fails if a program takes 300,000. `tests/tap/on_kernel.sh 7.2` tries any other series that Debian has.

| Instructions verified | 6.1 | 6.12 | 6.18 | 7.2 |
|---|---|---|---|---|
| The largest program, the backplane's | 172,000 | 185,000 | 184,000 | 190,000 |

## Cards

**No physical card has been tried**: every test and figure is on veth. This table comes from reading the drivers of Linux 6.1, and the
tests give the checks what such a driver would report.

| A card that | The tap | `--check` |
|---|---|---|
| Strips VLAN tags, or joins frames (LRO, hardware GRO; mlx5 and ixgbe then refuse XDP) | Turns that off before it attaches | Fails if it cannot be turned off |
| Has a lower MTU on a link port than on the backplane | Raises it that far: to 3,400 at most, or 2,000 if the drivers differ. Linux counts MPLS labels, inner VLAN tags and a whole datagram of [joined packets](../../docs/reference/backplane.md) against it. On a link with larger packets, set it 16 above theirs | Fails if the card allows less than 1,600 |
| Takes a lower MTU with XDP than it reports (i40e, ice, igb and ixgbe 3,046; igc 1,500) | Raises a link port no further | Fails if a port is above that |
| Has no native XDP | Cannot attach | Fails for a bridge, VLAN or the like; warns of a driver that is not known to have it |
| Takes no redirected frames (mlx4, nfp, ixgbevf) | Would forward nothing | Fails |
| Sends by the queue with the processor's number (mlx5, i40e) | Would lose the frames of processors beyond the queues | Fails unless there is a queue for each online processor |
| Keeps its link when the port is down (i40e, ice) | Sets `link-down-on-close` on the link ports | |
| Has an address on a link port | Forwards what comes for it | Warns |
| Filters by address | Makes both link ports promiscuous before it attaches | |
| Closes its port at each program swap (bnxt) | Cuts the link briefly whenever its daemon starts | Warns |
| Leaves XDP only 88 bytes of headroom (sfc) | Needs no more | |

A running daemon keeps its three ports as it has set them up. When the host lowers an MTU, turns such an offload on or makes a port anew, as a driver's reload does, the daemon
puts that right at once and logs it. All flows are kept, and frames that did not fit meanwhile are lost. What it cannot put right, `/health` names with a 503.
Give the host's network configuration the same MTUs, since many cards drop their link at each change. To lower one, stop the daemon first.
A port that is renamed goes on working, and the daemon logs its new name. Correct the fleet file then: the next daemon refuses to start until you have, and a port that is made anew, as by a reboot, goes by the file's name alone.

## What happens to a frame

| Frame | In XDP |
|---|---|
| Anything that is neither TCP nor an ICMP error about it, or is malformed | Forwarded. |
| A client's IP fragment, or IPv6 packet with over four extension headers or 192 bytes of headers | Forwarded, unless it starts a segment of an owned flow and does not show a plain ACK. For a listed decoy it is copied to a checker, which joins up to 256 packets of 16,384 pieces in all, and passes each through the rows below for the relay's sake. |
| Any entry's flow, from the client, with a TTL that will run out before the decoy | Forwarded, but for a SYN of an owned flow, which is dropped. The routers are counted from the TTL of the decoy's SYN-ACK, so the way there may be shorter. |
| TCP without an entry | Forwarded. For a listed decoy, a SYN or SYN-ACK is remembered, and a hello with a 32-byte session id is copied to a checker. So are the pieces of one that is cut before the tag's end, which the checker joins. |
| Watched flow, from the client | Forwarded, and copied to the relay. |
| Watched flow, from the decoy | At the gate: counted, forwarded and copied. Elsewhere: sent to the gate. |
| Owned flow, from the client | Sent to the owner, SYNs and ICMP errors too. For a busy shard, bare ACKs are [held until it collects them](../../docs/reference/backplane.md). |
| Owned or closed flow, from the decoy | Dropped. Early new data goes to the owner; anything else is turned into a RST to the decoy. |
| Expired flow, from the decoy's old socket | The entry lives again, as a closed one. That socket is known by its sequence numbers, even if it has [heard an upload](handoff-corner-cases.md#when-nobody-serves-a-flow), and once the flow is 270 s old also by the TCP timestamp that it echoes. |
| Flow with only a [remnant](#memory-and-limits), from the decoy's old socket | Turned into a RST for the decoy. An ICMP error about that RST is dropped. |
| Any entry's flow, a SYN-ACK for another connection | Forwarded. It may be forged, so the entry stays and the old socket is still silenced. |
| Closed flow, a bare RST from the decoy | Dropped, unless a later connection's SYN, SYN-ACK or decoy's data has passed this tap. |
| Closed flow, from the client | A straggler goes to the owner, or to any relay that pings. A new connection on the same ports is forwarded. |
| From the owner, at the present epoch | Sent to the client behind the decoy's own link header. A datagram with several packets becomes as many frames. |

It reads IPv4 with options, and IPv6 with extension headers, behind up to four VLAN tags and MPLS labels in all. A frame never waits for the daemon.

### From the decoy's side

These rows hold on IPv4 and IPv6, for an owned or closed flow, and for a watched one at any tap but its gate. Other flows get all of it.

| The decoy, or a router behind the tap, sends | The tap |
|---|---|
| A segment, behind any chain of extension headers | Keeps it from the client, as above. |
| The first fragment of a segment or of an error | Treats it as the whole packet. |
| A later fragment | Drops it if it dropped the first in the last 2 s. |
| Any ICMP error about a RST at a number that the old socket [may have heard](handoff-corner-cases.md#when-nobody-serves-a-flow) | Drops it: that may be a tap's RST, which a firewall has rejected. |
| "Unreachable", "prohibited", "redirect" or "source quench" about another segment on the flow's ports, however far off its numbers | Drops it, since it shows that the decoy has no socket. |
| "Time exceeded", "too big" or "parameter problem" about such a segment | Forwards it. A tap let that segment through on purpose, and an ordinary flow would draw the same. |
| An error about a SYN, or about a later connection whose SYN, SYN-ACK or decoy's data has passed this tap since the flow closed | Forwards it. |

A tap that has seen TCP fragments from a listed decoy to a client refuses that pair's watches for an hour, so those flows stay plain. It remembers up to 16,384 pairs.

## Link state

When one link port loses its carrier, the daemon takes the other down, unless `pass_link_state` is off. A port that it has raised gets 30 s to
negotiate, and twice as long after each miss. A new daemon that finds one port down leaves it so until the other has its carrier.
A link port that is gone, or cannot have the data path, counts as one without carrier, and is kept down itself. A backplane port that is gone leaves the link alone.

While the client's port has no carrier, the gate grants no first claim, and its pongs say so. After 2 s its owners release each flow whose client asks for an answer, and the tap to which the route has moved resets it. The others go on when the link is back.
Only a running daemon sees the carrier, and none sees a failure beyond the next switch. The flows of such a gate stay silent.

A gate speaks behind the Ethernet addresses, VLAN tags and MPLS labels of the flow's SYN-ACK. When a flow repeats itself after a timeout, and no SYN-ACK has had that header for a second,
it takes the header of the latest SYN-ACK of any server to the client's /24 or /48, with the same TTL. So flows outlive a new next hop by a stall of a few seconds, if such a connection is made.

Any other tap, and a gate that has started empty, sends a dead flow's RST back the way that the client's frame came. If that had MPLS labels, it takes a header from such a SYN-ACK. Lacking one, it hands
the RST to the gate, which makes it later by one trip over the backplane. A gate that is silent or has no link gets none. One that has restarted since the flow began gets every other, and drops it unless it has seen such a SYN-ACK.
A RST that is not handed on bears the client's labels, and is lost where those differ by direction.

## Holes

A relay's packets do not cross the path between a gate and a decoy, so the relay loses and reorders them as that path would. The gate counts holes in up to 256 flows from listed decoys at a time,
ordinary ones above all, and tells the rates, up to 6%, with each watch. It also tells by how much the last reordered segment was late, and a relay draws from the last 16 such times. It keeps three counts for each of 16,384 decoy addresses, which fade by half every 262,000 segments, and no client's address.

A segment counts if its two neighbours passed within 0.5 ms of each other. It was reordered if it came within 10 ms of its place, and otherwise lost. What a censor drops makes no hole here.

## The daemon

| Thread | Job |
|---|---|
| `checker`, as many as `checkers` (1 to 16) | Takes its share of the hellos, by flow. Checks for a token at once; checks for a tag in batches, newest first, and never waits for a batch to fill. Sheds a hello after 40 ms, or behind 1,024 newer ones. |
| `ports` | Keeps the [cards](#cards) set up, and the data path on them. |
| `housekeeping` | Pings the other taps, restores a wiped one, offers a dead relay's flows to successors, inquires how watches ended, and passes link state from one port to the other. |

Each receive queue has its own ring to each checker, as far as 32 rings go. Above 1,000 hellos a second, a checker looks at its rings about every 100 µs, and sleeps only
after a millisecond or two without one, so the link's processors pay for about 1,000 wake-ups a second at most. For 25,000 hellos a second,
one checker is enough with AVX-512 IFMA, and three without. Keep the daemon off the processors that serve the link's queues, with
`CPUAffinity=` in its unit.

A tag that names a shard goes there, or nowhere if that shard is silent. Any other goes to the less loaded of two shards whose round
trips are at most 1.5 times the nearest's, and 1 ms.
Relays are dealt out in turn among the route groups (taps with the same `clients`), since pings and batches cost by the pair of tap and shard. A group keeps
to its own, unless they are farther, two eighths busier, or have a quarter more tunnels than the others.
For the same reason few users are packed on few shards: of those under a quarter of their load and 1% of their tunnels, only the first eight in the fleet file get any. A shard over 80% of its load gets new users only if all are.
A relay that has missed a change refuses users, and so stays idle. So each relay counts the flows that asked it for a key, profile or decoy that it lacks; the count
halves every 30 s, and a reload clears it. A tap passes a relay over while its count has two binary digits more than the lowest, so from its third such flow if another has none.
A relay that lately had no port left for some destination adds up to two digits.
A tap also passes over one that lists other taps than it does, or does not reach every tap that shares clients with it, with pings and with its longest datagrams, while there is one that does. Other groups' taps do not count.

| Event | Effect |
|---|---|
| The daemon is killed or paused | No new tags on this link, no successors for this gate's flows, no inquiries, no joined fragments, link state is not passed, and ports are not put right. All else goes on, watches and claims too. |
| A new daemon starts | It swaps its program in between two packets and keeps all state. If the state's layout, the tap's id or one of its ports has changed, it refuses and leaves the data path running. `--check` says so beforehand: drain the tap, stop it, and use `--detach`. |
| The tap starts empty | It [catches up](handoff-corner-cases.md#when-a-tap-is-ready), in 240 ms, or in seconds if its group has had hundreds of thousands of flows in the last 270 s. Until then it drops what listed decoys send on older connections, leaves ports that are down down, and `/health` gives 503. |
| Its `clients` change | It catches up again, and `/health` gives 503 meanwhile. It holds nothing back. |
| Its [lease](../../docs/operate/silent-taps.md) lapses | It drops what listed decoys send on connections that are new to it, and `/health` gives 503, until it has a lease and has caught up. |
| `draining`, or handoffs are stopped | It reports no tags and becomes no flow's gate. It still serves the flows that it has, and other gates' flows. |
| `observe_only` | The same, though it counts tags. It silences other gates' flows if their route moves onto its link. |
| A table or ring is full | The flow stays plain. No live entry is evicted. A fifth of the table is spare, for the flows that a tap is told of after it has started empty. |

## Timing decoys

Relays [follow each decoy's timing](relay-corner-cases.md#following-the-decoy), which only ordinary flows show. For sites that have had a tagged flow here, XDP copies the IP and TCP headers of a share
of the other flows to the first checker. It copies no payload and wakes nobody. The daemon sets the share so that there are at most 20,000 copies a second, and without a daemon they end.

The checker times the decoy's reactions on up to 4,096 flows that pass both ways, each for 30 s at most, and knows a flow only by a keyed hash. What leaves the tap is the decoy's address and 16 to 256
sorted delays, with no client address, port or time of any packet. Each such batch goes to eight shards in turn. All sites share the copies by their traffic, so on a busy link a quiet site is followed slowly.

## Memory and limits

Nearly all memory is taken at the start: about 2.7 KB for each of `max_flows` (a sixth of it the archive of emitted packets), 32 MB of rings, up to 26 MB for held ACKs, and 4 MB for each checker. Untagged flows take none, but for a checker's unfinished fragments and the few that it times.

- Count in `max_flows` the tagged flows of the whole route group, and those that ended in the last 10 s, or 60 s where the decoy closes first. At that load about one watch in
  2,000 finds no room. Expired entries stay until their places are needed, and the oldest goes first.
- A flow that was taken over and loses its place before it is 270 s old leaves a *remnant* until then, since its decoy may still be trying. There is room for 32 for each of `max_flows`,
  and the load above leaves at most 27. With no room for its remnant an entry stays, so a far higher load is shed as `table_full`.
- The handshake cache holds a quarter of `max_flows` SYNs and SYN-ACKs, and overwrites its oldest. A SYN must stay there until its hello comes, a
  round trip later. With 1.25 million `max_flows` it stays 6 s at the usual load, but about 80 ms under a flood of 2 million handshakes a
  second, and then distant users' flows stay plain, token or not.
- While it catches up or holds leases, a tap notes each connection to a listed decoy, with room for 20 for each of `max_flows`. It forgets those first that have been silent for longest: under one in 100,000
  while 5 for each have been heard since (250 s of the usual load with 1.25 million). A forgotten one is held back like one that it has not seen.
- A tap holds ACKs for one shard in each 4,096 of `max_flows`, from 4 to 256. Shards that ask later get theirs one by one.
- A tap knows up to 4,096 taps and relay shards, counting those that have left since it started empty.
- Packets over 1,500 bytes are forwarded but not carried to relays. Frames must fit in one page, so there are no jumbo links.
- A RST has the MPLS labels of the latest SYN to that decoy between the same routers and in the same VLAN; a tap remembers up to 16,384 such ways. On a link that no such SYN has crossed it
  goes back behind the decoy's own labels. If those differ by direction it is lost, and the decoy stays silenced until it gives up.
- On a route through two taps in series both see the SYN-ACK, so the flow stays plain. A live flow whose route moves into such a series is reset.
- If a watched flow's route moves while its relay is dead, it can stall until the gate has said how the watch ended.
