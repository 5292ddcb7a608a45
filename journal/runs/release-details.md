# Each release's changes in full

Subject: Running a station

The [changelog](../../CHANGELOG.md) has the upgrade steps and the changes that most people will notice. This entry lists the small ones too.

## 0.5.0

### For users

- A crowded station lets everyone's messages pass, and pages [take turns](../../docs/design/overload.md#seats). The client then says `pages wait`, and for how long.
- There are [clients for Windows and for arm64 Linux](../../docs/use/devices.md), from `./run package --all`. They have run only under Wine and QEMU. With no argument, a client uses the bundle in its program's folder.
- The proxy carries UDP, by SOCKS5's UDP ASSOCIATE, so [calls](../../docs/reference/client.md#calls-and-other-udp) work in programs that use it. **A call costs gigabytes an hour.** QUIC is refused.
  A relay sends users' UDP under its egress policy, so its operator should review `egress.closed_ports`, `egress.allow` and the firewall.
- On Linux, `sudo refract-device up BUNDLE` sends [the whole device](../../docs/use/whole-device.md) through the tunnel: TCP, UDP and names. Nothing else leaves until `refract-device down`, even if the client dies. An app can also hand the client a TUN device.
- `--direct` and `--direct-file` name sites and prefixes that are reached [outside the tunnel](../../docs/use/whole-device.md#direct-sites). There are none by default.
- A client that starts while its network is down no longer stays slow once that is back.
- A typical page loads about a tenth sooner, for 2 to 5% more data. The slowest tenth of pages take up to a fifth longer.
- Where a station lists ten or more light sites, uploads, chats and idling cost far less: the client keeps more kinds of them in use.
- At `--daily-cap`, destinations get their error within a minute even if no decoy can carry the farewell.
- The `http://` proxy keeps its connection for further requests, and passes heads of up to 300 KB.
- A flow's first request carries up to a few hundred bytes of the tunnel, if the site's cookies have over 150. So streams open sooner, and work even if each visit has only one request.
- `refract-browser` starts Chromium or Firefox with the settings that do not leak.
- A client fetches a [share](../../docs/design/cover.md#shares) of some 70 KB, in place of a whole profile of up to megabytes, and exchanges it as it plays.
- The client's log gives the price of a costly upload after its first 5 MB of data.
- The client works on a network with only IPv6 and NAT64.
- The client has two new states. `station busy or away` replaces `no station on this network` where a relay has answered on that network before, and `slow network` replaces it where handshakes outlast the station's patience.
  The state no longer flaps where most decoys are blocked, and those no longer delay the first page. A program waits up to 45 s for a handshake that is slow but gets on.
- After a reset, a slow destination, or a slow program on another machine, gets all the bytes before it. Its window may stay shut for 15 minutes, where 30 s lost the rest.
- A dead relay's streams get their error in about 5 s even when the other relays are full, where it took 45. For that a relay may have a quarter more flows than `max_flows`; users beyond those wait some seconds longer.
- Users whose handshakes take 4 to 25 s, as behind a full queue or an MTU black hole, are served once the relays and all taps of their route group are upgraded. So is a lone user who is over a second away.
- Many uploads at once no longer make the client refuse new streams, and in an outage a new stream waits its 45 s even if bytes are waiting.
- In `no room` a stream that was accepted is held, not reset. It trickles, at the price of one visit every 10 s (more with over 64 streams), until a decoy has room or its program closes it.
- **Idling and small talk have a budget of 100 MB an hour** ([limits](../../docs/use/client.md#what-it-spends)). With no light decoy a chat cost up to 2,400. Such users' lines and pushes now wait, up to tens of seconds; `--idle-budget 5000` lifts that. If the lightest visits are over 250 KB, it costs more.
- On a slow link, fewer stale bytes precede the answer to a seek in a video. Files that a program fetches one after another, as apt does, come over twice as fast.
- A censor who throttles one decoy no longer slows downloads far more than one who blocks it.
- A new client no longer takes its first small pages for a chat, which made each wait up to 3 s.
- A listener's push is no longer tens of seconds late when its flow dies.
- A client that gives a tunnel up tells its relay, so destinations get their error at once. At `--daily-cap` that can take one or two light visits past the cap, within the same 2 MB.
- An end that is blocked in writing gets its error 45 or 58 s into an outage. If it has read nothing for 30 s by then, it loses the unread rest. After 30 s of silence, a relay counts a client as back one round trip later.
- An answered `http://` stream ends once its program has gone. A program that half-closes sees a clean end only once the site has its whole upload, even if the site answered early.
- Bytes that a reset kept from being sent do not count toward the daily cap. A second source address does not restart the search for decoys.
- A cut of about 2 s no longer stalls or resets a quiet user's streams, at the cost of one more visit.
- Pushes go on once a censor has stopped breaking flows, where they could wait for the rest of a long visit.
- A decoy that is learned anew, listed again, or has its addresses or port changed locks no user out: the client keeps the old starter, addresses and port until new ones work, and a bundle's decoy that it has not tried yet.
  That outlasts a kill, and holds for a bundle that is given by hand. Users who cannot otherwise load a page go on making plain visits to those.

### For operators

- `decoy survey --consent` learns the POSTs and uploads of a site [whose owner has agreed](../../docs/operate/decoys.md#a-site-that-has-consented).
- A survey or `profile probe` no longer hangs at a site with an event stream. A survey unlists a site even while a node is down.
- The learner no longer takes some finished visits for abandoned ones, which then idled for seconds. Learn profiles again that came from a capture at the server alone.
- `refractctl decoy cost` says [what the listed decoys cost a user](../../docs/operate/decoys.md#what-the-mix-costs), and which kind of site they lack.
- `refract-tap --census`, on a tap or a mirror port, and `refractctl decoy candidates` [find the sites](../../docs/operate/decoys.md#find-candidates) that are worth a survey.
- `refract-client --most-busy 0.3` is for people at high risk: it makes visits harder to tell, and pages slower.
- `refractctl decoy record` [keeps recording](../../docs/operate/decoys.md#keep-it-fresh) surveyed sites, and `decoy add-batch` takes your own recordings. Users play each new one once, with no new bundle. A profile of 128 visits or more takes about twice the memory on a relay.
- The packaged relay spends a quarter less time in its own code. It takes 128 MB for each shard at its start, or an eighth of `max_megabytes` if that is less.
- With a spare relay on each machine, `refractctl relay swap` [upgrades it](../../docs/operate/maintenance.md#upgrade) without waiting for streams to end.
- The metric `refract_relay_bound_tunnels` is gone, and `drain` waits for no idle tunnel.
- A site that sets no cookie can be a decoy, with the default persona. With `libcurl`, whose requests are short, it needs 114 bytes of cookies, where it needed 222.
- **A group of three taps or more outlives one that is dead, slow or cut off.** Handoffs go on after 2 s, once all nodes are upgraded and you have run `refractctl tap confirm NAME --not-in-series`.
  [The price](../decisions/no-leases.md): connections to listed decoys stall if their route moves onto that tap. Without the statement nothing changes. `status` ends with the rule that holds for each tap.
- **A tap that you add only observes until you state that the carrier filters forged sources.** Add `--source-filter` to `tap add` in your scripts, or run `tap confirm NAME --source-filter`. Taps that are listed already stay in service.
- A full relay or backplane now [rations pages](../../docs/design/overload.md#seats) in place of refusing users and flows. Watch `refract_relay_tunnels_in_line`.
  Control messages carry DSCP 46: have the backplane send that first, but only once all relays are upgraded. With few users, only the first eight shards of a route group get any.
- The tap starts on Linux 6.18, 6.19 and 7.0, which refused its programs. `refract-tap --check` loads them.
- A relay whose uplink or resolver is dead sends its users to other relays, and `status` says so.
- One busy destination no longer slows a relay. A relay that lacks a port, a descriptor or its resolver's answer gives SOCKS 1, not 4, and still takes orders. It follows changes of `/etc/resolv.conf`.
- `recover` neither drops nor revives an opt-out after the loss of `state.txt` or a second run, and keeps the profiles of an old survey. An opt-out reaches users though the folder has lost its bundle and state.
- A tap does not start if its ports were exchanged in the fleet file and have also swapped names. A client keeps its withdrawn sites though `decoys` cannot be replaced.
- Sites on stock virtual machines, with Linux 6.1, 6.12 or 6.18, can be listed. Upgrade every relay before you survey or learn one: an older relay does not know its starter, and would not send as it does.
- A survey learns no error pages, and waits three days before it takes what looks like a maintenance notice for the site.
- A survey's browser sends no POST on a busy machine. A slow way to the operator's machine unlists no site.
- Surveys read `robots.txt` by RFC 9309, `Allow` included, as the robot `libcurl`, and take only a field's exact name. A site that closes its front page to that name is unlisted.
- With two keys live, `key rotate` says that it makes no new key, or refuses. `export` refuses a fleet file that lacks a live key. After `recover`, `key retire` waits until `apply` has replaced any bundle that the restored folder signed.
- The last decoy's opt-out reaches the relays though `bundle.txt` is lost. `recover --from` refuses an unknown node. Nothing changes in a folder that cannot be locked, but `stop` still tells the nodes.
- An opt-out marks each starter that the site has had, at 8 bytes of bundle for each, also those that 0.3.0 removed, if the folder still has their files.
- The `decoy` commands take `NAME.` for `NAME`.

### What a censor sees

- Visits to a site whose pages share their objects are much harder to tell by their record lengths. Learn such a site's profile again to gain that.
- A computer that wakes from minutes of sleep no longer draws the decoy's RST on its old flows, if it uses TCP timestamps.
- A relay probes the MTU as a decoy with `tcp_mtu_probing=1` does, once a handshake has shown that. After a timeout in the handshake it keeps the decoy's IPv6 flow label, where it showed a new one.
- A probe or survey learns a decoy's TCP keep-alive, such as Caddy's, with two or three more visits. Relays sent none, so an idle flow showed. A site gets that when it is next learned.
- The decoy is not heard on an upload that outruns its resets while the owner's notice to a tap is lost. With random initial numbers, up to one reuse of a flow's ports in 7,000 is taken for the old connection.
- A flow in its handshake does not stall when its gate's link loses its carrier. It stays plain, even if the link is back at once.
- A successor that finds its gate's link down leaves no gap behind the dead relay's first bytes. Until those are sent again, it answers no forged SYN.
- A dead flow's client is reset at a tap that it left in mid-upload and has come back to. A later connection on those ports that moves to that tap is taken for the old one about once in 20,000 more.
- An ordinary connection on a finished flow's ports gets its server's own resets at a tap that missed its handshake, once the server's data has passed there.

## 0.4.0

### Security

- A flow is taken over only when every tap of its route group has stored the watch. **While one is silent, the group's flows stay plain**, and streams wait up to 45 s. `status` and an alert name it,
  and `refractctl tap remove` ends the wait. Under all simulated faults that costs 16% of handoffs.
- A tap is `ready` only when it knows every live flow, also after a setting has changed, and one that only observes silences owned flows. If nobody can tell a wiped tap of them all, **it drops
  what listed decoys send on older connections for 270 s**.
- The decoy is not heard when every node restarts at once, or when a relay or decoy is unlisted around a tap's restart. For this a tap keeps what it lately listed in `NAME.record`. With no other
  ready tap in its group, it waits up to 270 s after a power cut of the whole station or a `relay remove`; new connections work meanwhile. A decoy that one tap has not been told of stays plain.
- A decoy that missed its resets is not heard after its flow's entry has expired, and its reset has the MPLS labels that lead to it.
- A tap that reboots also learns the flows that ended in the last 270 s. On a busy station it takes some seconds longer to be ready.
- The decoy is not heard after a gate's wipe when only that gate knew that a relay had acted. A flow whose relay is lost within a round trip of its grant is silent until a successor hears a second tap.
- A tap does not start if its link ports have swapped names, and `--check` says so. With a backplane port down, no user's packet leaves by another.
- Where several paths lead to a decoy, each flow is answered at its own path's distance. A new path costs each shard about five plain flows.
- **Flows whose decoy sends IPv4 data without DF stay plain**, since their fragments could be heard.
- A tap that is given a new `id` is not ready until it has been detached and restarted.
- A decoy's ICMP errors and later fragments no longer reach the client, and a SYN with a low TTL no longer makes it heard.
- With no terminal, the client refuses a first bundle unless `--publisher` names it.
- `http://` passes one request and one answer, so no site can answer for another. An answer that is not HTTP/1 gets a 502, and only WebSocket upgrades pass.
- Relays keep to their decoy's segment size, answer an early FIN as it does, and leave flows plain after its route has grown by 1 ms. The client sends no request to a decoy that has changed its HTTP version.
- A relay sends no burst of repeats after a pause, no early answer after a route moved in a handshake, and no old flow label as a successor. It reorders packets for times that the path has shown.
  Without TCP timestamps, a route's first flow may stay plain.
- A new profile must be probed, however it is listed. Those that 0.3.0 listed stay, with a warning. Surveys send only GET, and read `robots.txt` each time.
- Learning leaves out up to 5% of visits, whose rare paths may hold a secret, and masks names in a query that look random or have no value. Learn a profile again if its capture had tokens in queries.
- As Tor's transport, the client sends from Tor's `OutboundBindAddress`.
- A tap cannot make a client drop its tunnel. `::/0` no longer covers IPv4 in `egress`.
- A jumbo MSS, a reset with an old time or a malformed chunk crashes nothing, and an exception ends only its own flow or connection. Programs are built with the standard library's bounds checks.

### Fixed: streams and the client

- A stopped client resets its programs' connections, so a cut download does not look complete. Destinations are reset after 58 s, so streams no longer outlive a longer sleep.
- A finished upload is delivered however slow its destination, and a reset follows the bytes before it. A stream goes with its program. These need both ends upgraded.
- The proxy says "success" only when the relay has connected, which costs a round trip. An idle user's next stream survives a relay's death, restart or removal.
- Urgent bytes, aborted dials, abandoned lookups, the rate limit and paused downloads no longer stall other streams, nor can downloads lock a shard. A slow A record or a slow site is no longer
  given up for an IPv6 address that leads nowhere.
- An outage costs no working decoy. The daily cap and `--spacing` hold for every visit. A refreshed bundle is always fetched, is written again if that fails, and leaves no user worse off.
- After an outage the client goes back to the decoys that worked, and a few seconds of refusals cost a new user none. A client with no station makes about 30 more visits at its start.
- A client that is being served no longer says `handshakes fail`. A real outage can be named up to 10 s later.
- Users behind a firewall that answers SYNs itself are served. A sign-in page is held against no decoy, and HTTPS scanning with a trusted root is reported as `intercepted`.
- The client says `little room` when its decoys make pages slow. It says `no room` when none could load: it then refuses new streams, resets those that are stuck, and buys them no cover. It then looks for a newer bundle every ten minutes.
- A relay's pause loses no opening stream. Just after a crash, a refusal can come up to 5 s later.
- Idle and new streams wait out an outage of 45 s. An idle client pauses for 10 s at most, so with only decoys of over 800 KB it spends up to half as much data again.
- A decoy that has worked is kept when a new list leaves it out, until others can both ask for a page and bring it, unless the site has opted out: bundles mark those, by a hash.
  When the last decoy opts out, the client says `no decoy`, and needs a new bundle.
- Streams hang less often at 128 kbit/s, with new relays.
- Uploads with no decoy for uploads are up to ten times as fast. Small ones cost up to a third more data.
- A bundle that cannot be used replaces no good one, and keeps no client from starting. Closing the client's terminal loses none of the day's count.

### Fixed: taps and relays

- A tap that restarts among full tables, far from its peers or beside other groups becomes ready. Slow link ports do not flap. `--check` refuses cards whose drivers would lose frames.
- An ordinary connection on a finished flow's ports is not reset.
- A refracted flow outlives a new next hop. It is reset, and not left silent, when its gate's link fails or its gate is removed.
- A refused flow is not held back because one tap was wiped while another only restarted its daemon.
- A new flow whose first bytes went into a dead link answers its client's next try. Under MPLS a dead flow's client mostly gets its reset.
- A restarted relay that is nearly full tells its former users at once. Jitter on the link of a station's only tap makes no relay refuse users.
- A user who has been silent for 58 s counts no more against `max_tunnels`, so `refract_relay_tunnels` can reach three times that limit.
- `status` and an alert name a backplane whose MTU is too low.
- One tap that cannot hear one relay costs no stream. Taps pass over a relay that is deaf, out of date, behind too low an MTU or without an uplink, and find successors when most shards die.
- A flow whose gate is cut off or has lost its link waits for it, unless its client asks for an answer. After its client's tap was cut off, it goes on at once. A tagged flow that stayed plain is
  held if two taps are wiped before its watch ends.
- Queues on the backplane that grow or recur depose no relay. If a machine is lost within 10 s of one, its successors are late by twice the queue.
- A dead relay's streams are reset on time though other relays stall. A relay's loss of carrier no longer lasts until its next ARP request.
- A tap that is catching up passes servers' resets on new connections. Route groups start apart, and changing `shards` misleads no tap.
- A running tap keeps its ports as it set them up, also across a driver's reload or a new name. To lower a port's MTU, stop the daemon first.
- A relay gives back the memory of a burst, and a few late pongs no longer fail its `/health`.

### Fixed: the operator's tools

- An older folder cannot overwrite the nodes. `status` says `ahead`, and `refractctl recover` fetches their state back. A refused edit is never signed, and a full disk changes nothing.
- `key rotate` publishes a key only once every node has it. `key retire` waits for every node, and both need `--copied` for those without a node key. Only
  `key replace-backplane` changes the backplane key.
- `stop` works from any folder, and exits with 1 if it skips a node. Only `start` undoes it.
- A relay's drain ends when its streams are delivered, it sends idle users' new streams elsewhere, and a tap's drain ends. It waits up to 150 s longer where the relay or a client is of 0.3.0.
  A running node must be drained before it gets a new id, address or port.
- A failed reload is tried again, and `/health` says 503 meanwhile. systemd never gives up on a node.
- A survey unlists a site only if its `robots.txt` closes the front page, or if users would stand out there. On any other failure it leaves the site as it was and exits with 1, and `decoy remove` is yours to run. It unlists nothing while a node does not answer.
- An outage during a probe is not taken for the server's timeout. An unlisted or removed site keeps its profiles. A replaced profile is kept, and a new one over 8 MB is refused.
  `profile learn` and `probe` do not write over a listed profile's only copy.
- After `recover --from`, the other folder's decoys, addresses, profiles and opt-outs are kept, so one that you had removed may come back. If its relay answers late, run `apply` again.
  Two ports for one decoy, or removing a relay that has not been heard since, are refused until you choose; `apply --give-up RELAY` accepts the loss. A killed `remove` finishes when run again.
- A running node with another id, address or port than the folder's blocks no change: keep its place by an edit, or drain it, which can cost its streams.
- Opt-outs outlive `recover`, and a killed one finishes with `apply`. `state.txt` names former decoys, which a node's thief can read. A node takes a new node key without a restart.
- `decoy opt-out` exits with 1 while a name above or below is listed, or if it was the last decoy. So does `key replace-backplane` if some nodes take no orders.
- A site can opt out before it is listed, ids are not used again, and a decoy list may have other columns.

### Changed

- Every benchmark with a target exits with 1 on a miss, and one flawed flow fails the promise check or the simulator. The check now has killed clients, slow readers, skewed clocks, a user of one decoy, and every way for a stream to end.
- Both packages have the whole manual.

## 0.3.0

### Security

- A successor says nothing on a flow that some tap has reset, and keeps the decoy's TCP clock.
- No answer comes sooner than its route has shown, after slow first handshakes or a queue on the backplane.
- Relays follow each decoy's present timing, loss and reordering. **Taps now read the headers of some untagged flows to listed decoys**, and pass on only delays and counts.
- The Chromium persona reads a download as the browser does.

### Fixed

- A dead flow's client is reset at whichever tap it crosses. A flow outlasts a cut of its client's tap, and a claim that a cut delays.
- One unreliable decoy, a lost SYN or a frozen flow no longer stalls a tunnel, and no stream starves beside others.
- A client's back-off ends within 9 s of the last refusal.
- `profile learn` takes out the stalls of a busy machine, and `profile probe` is not misled by one late answer.
- A file of names may hold a spreadsheet's `1.0` and `#N/A`.

### Changed

- The median page loads about a tenth sooner for the same cover. New clients find working decoys sooner.
- While a stream has waited 10 s for room, new streams wait, and are then refused.
- An unused client stops fetching profiles after 45 s.
- Each route group keeps to its own share of the relays.
- `bench relay` searches for a shard's capacity. `bench classifier` learns its profiles from decoys in service.

## 0.2.0

### Security

- A tag serves once at its shard, until that restarts, and no key stream repeats.
- A flow whose state is lost ends as a connection to a rebooted server does. No reset is sent unasked.
- A relay refuses its own host's addresses. The control and metrics ports, bundles, profiles and fleet files refuse oversized input at once.
- A forged SYN-ACK no longer ends a flow's silencing. One user's requests can no longer stall a shard.
- ML-KEM is built in, so decoys that prefer it work, and a forged ServerHello shows nothing.
- The Firefox set-up in the client guide leaks no DNS. **Users should apply it again.**
- The backplane key can be replaced: `refractctl key replace-backplane`.

### Changed

- A bundle holds the fleet's first 48 decoys. Clients get others through the tunnel.
- `refractctl` refuses a profile of under 16 visits or of another persona's HTTP/2, and will not remove the last decoy. Set the persona before adding decoys.
- A stalled relay keeps its flows for a second, and admits by its lag. Streams of a relay that has been out of reach for over 3 s fail, within about 5 s.
- A flow whose gate is wiped, or cut off for 2 s, dies. Its streams go on over other flows.
- A client that is given its first bundle on a terminal asks about the publisher. `--publisher` answers in advance.
- A new stream's first bytes go out before the relay has proved itself. If that relay is gone, the stream gets an error.
- A relay copies each path's loss and reordering, and each server's timeouts. A decoy that was never probed idles out at 75 s.
- Run `profile learn` on the machine that made the capture, or add `--captured-elsewhere`.
- A tap raises its link ports' MTU for labelled packets, and turns LRO off. A backplane MTU of 3,400 saves CPU; 2,000 still works.
- `bench promises` runs in `--part`s, and `bench pages` in `--beds`. `bench relay` reports pages that were really carried.
- New profiles are at version 5, the backplane at 4, and tags and tunnels at 2.

### Added

- The client races IPv4 and IPv6, and works with ECN, without SACK, and behind tools that cut up its hello. Where it cannot connect, it names the cause.
- The proxy serves `http://` and SOCKS4, and with `--password-file` other devices. `--daily-cap` limits what the client spends.
- Light use takes far less cover, and a page about half as many flows.
- Captures may be merged, rotated, gzipped, cut off or tunnelled.
- `--check` names cards, interfaces, ports and file owners that would fail. The status page shows why flows are refused, and when the bundle expires.
- `refractctl profile probe` learns a server's timeouts, and what it does with odd records.
- `refractctl decoy survey` takes host names to listed decoys, and keeps them current. `refractctl status --decoys` shows their use.
