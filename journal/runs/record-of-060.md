# The independent record of 0.6.0

Subject: Testing

A tester (a model) that wrote none of the product recorded clients on the real programs, while nodes failed under load. Sixteen labs ran at bf38cd52. Two fixes to the relay followed, and seven more labs ran at dff286d0.

**In 93,144 handoffs no decoy was heard. No byte was wrong or repeated, no cut looked clean, and no request arrived twice. No stream was cut without its relay or client.**

These things did happen:

- Bytes followed six of 1,617 errors. Five were of a stopped or killed client, as the manual says. [One was new](#bytes-after-a-relays-death).
- Failed taps reset 569 flows ([bug 11](../bugs/open/0011-flows-die-with-their-gate.md)), and left 132 without an answer for over 7 s. Their streams went on.
- [In a rehearsal](#rehearsals) one decoy was heard, after the carrier had taken a closed link back. The manual admits that case.
- [The upgrade](#the-upgrade-from-5b999a08) had a trap, now fixed.

## Method

The ends of the streams, the captures and both checkers are those of [the last record](record-after-the-bottlenecks.md#method). They share no code with the product or its judges.
The tester read the checkers first, and closed one gap: a wrong greeting went unnoticed if no byte followed it. All 17 planted faults were caught.

The claims are the project's [promises](../../docs/design/promises.md), and the manual's on streams, the proxy, the warden and the library. Every lab had Chromium's persona and a new seed.
Invited users had only a link, and later started with no argument. The Go program dialled with the package, and called `Close` when it was stopped.

|Seed|Commit|Lab|Faults, which overlap|
|---|---|---|---|
|67101, 67122|Both|A warden that drains, queued paths, an invited user|Taps hung, powered off, cut, slowed and killed; the warden and its hook killed or cut; relays killed|
|67102|bf38cd52|Lasting sites, queued paths, Go; calls, 60 MB downloads|Relays restarted, powered off and paused; taps killed|
|67103, 67123|Both|Sawtooth queues, two route groups, two shards, skewed clocks|Drawn from 15 kinds, of relays, taps, an uplink, the backplane, a user and the censor|
|67104|bf38cd52|Two Go programs and two invited users, queued paths|Clients stopped, killed and cut off; relays; an uplink|
|67105|bf38cd52|Surveyed sites, queued paths, Go, an invited user|Relays, uplinks and taps|
|67106|bf38cd52|Ten users, queued paths, Go|A relay held to 20% of its time; few flows|
|67107|bf38cd52|A warden that drains|`roll --detach` twice, beside other faults|
|67108|bf38cd52|A station of 5b999a08|The upgrade|
|67109|bf38cd52|Three systems' headers|Relays, a tap and users away for 62 to 80 s|
|67110|bf38cd52|Bundles of four links, one with no tap; queued paths|Taps and relays|
|67111|bf38cd52|A warden that only holds, Go|Taps hung, powered off and cut; the hook killed; relays powered off|
|67112|bf38cd52|Lasting sites and a warden; calls, 80 MB downloads|Taps cut and powered off; relays|
|67113|bf38cd52|A warden, queued paths, two shards|Only a new station key|
|67114|bf38cd52|A warden that drains|Three links taken back while their taps were cut off|
|67115|bf38cd52|One tap|`roll --detach`|
|67116|dff286d0|12 users, `max_flows` 70|Relays paused; taps and a user cut off|
|67117|dff286d0|Eight users, two shards, three systems' headers|Clients, resolvers, relays and taps|
|67118|bf38cd52|Three Go programs|13 calls of `Close` under load; relays and uplinks|
|67119|dff286d0|Many short streams, for bug 3964|Uplinks dead for 70 to 125 s|
|67120|dff286d0|Lasting sites, for bug 3965|372 brief cuts of users; taps paused|
|67121|dff286d0|Lasting sites, for bug 3965|Taps cut off or killed for 45 to 100 s|

Loads lasted 120 to 380 s. There were 768 faults and changes, half of them brief cuts of users. Clients made 17,727 streams, 6,879 `http://` requests and 246 associations, and moved 6.7 GB.
Up to six labs shared eight cores of a busy machine, which stalled for up to a quarter of a second. No capture and no link missed a packet.

## The claims

|Claim|Checked|Broke|Why|
|---|---|---|---|
|The decoy is not heard after a handoff; a sequence number keeps its bytes|93,144 flows|0||
|No gap at the handoff|93,136|0||
|No answer comes sooner than the route allows|1,784,852 ACKs|0||
|No wrong, repeated or reordered byte|30,284 directions|0||
|No cut looks clean|27,665|0||
|A stream or request reaches its site at most once|23,883|0||
|A refused stream, or a second dial, brings no byte|612; 168|0||
|A stream is lost only with its relay or client|21,533|2|Both were the tester's own timeout of 200 s, in two outages in a row|
|A closed program's upload arrives whole|1,928|0||
|An `http://` answer is its request's, and whole if it looks so|6,844|0||
|No datagram is wrong or doubled|246 associations|0||
|A clean end after one's own FIN means that one's bytes arrived|13,164|1|A destination's FIN crossed the relay's on a dead uplink, and the client was then killed|
|Nothing arrives over 50 ms after its program's error|1,617|6|A stopped or killed client (5); a killed relay (1)|
|An upload that a crash cuts ends in an error|332|19|Bug 1362: the program had closed, or seen the end|
|An error comes within 5 s of a relay's death, with no other fault near|234|1|An association, 5.3 s after its relay's power returned, behind a bundle|
|A new stream works 2 s after a crash (a goal)|112|3|2.2 s, on surveyed sites|
|No end waits 60 s with no byte and no error|34,012|11|A dead uplink (9), and then 27 to 36 s more: bug 3493. Its own upload still moved (2): bug 314|
|A refusal has its documented code and time|470|18|A client that is stopping refuses at once, and says SOCKS 1|
|A taken flow is closed, not reset|92,761|579|Its tap was cut off or lost its memory (569): bug 11. It had just changed relay (10), as in bug 18|
|A client's segments draw an answer within 7 s|93,144|132|A tap was away, as in bugs 540 and 191|
|An ordinary flow loses no packet|2,397|15|Its tap died: bug 33|
|A refused flow loses no packet|12,344|41|A tap died (34); it was held for a claim (6); its user was cut off (1)|
|No flow is reset before a relay has spoken|93,144|8|Its gate failed just as the claim won|
|A link opens only to a ready tap, unless another is missing|38|0||
|An exit address changes only beside a fault|396|6|Three plain flows in a row behind a bundle (2); the lab's first seconds (4), three of them at a stall|
|A client with no stream falls silent within 15 s|28|2|One more visit, after 15 and 19 s. It is untraced|
|A node is healthy unless a fault is near|218|5|A warden, once before it was added, and four times for about half a second. Stalls are the likely cause|
|No log or metric names a user or site; no daemon ends by itself|565; 271|0||

Causes are inferred from the faults' times and the relays' counters. One or two flows of each unexpected kind were read packet by packet.
The checker also blamed three ACKs with no IP ID. The one that was read came from TIME-WAIT, behind a repeated segment, as Linux's would.

### Bytes after a relay's death

A destination half-closed at once, and read 20 KB a second. The program sent 400 KB and half-closed too. The relay was killed, and the program had its reset 2.6 s later. The relay's kernel went on delivering for 6 s more, and ended with a FIN.

The relay lets a socket close cleanly once both sides have finished, so that a crash cuts no whole upload. The client cannot know that, and reports an error. Nothing was lost, but a program that asked again would have been served twice. The manual's list of such cases lacked this one.

### The two late fixes

In seed 67119 no destination got a reset for a FIN. In seed 67120, 21 flows outlived 140 s, their clients repeated 103 segments after that age, and none was reset. In seed 67121 taps were away for longer than a renewal, and four of 11 such flows were reset, but no decoy was heard.
Neither lab was run without its fix, so they show that the fixes do no harm, and not that they were needed.

## The upgrade from 5b999a08

The tester followed the changelog on a loaded station with four users. The old programs made every folder, profile and bundle, and each node had a folder of its own.

|Seed|To|Station|Streams and requests|Handoffs|`roll`|
|---|---|---|---|---|---|
|67001|47fec380|Two taps, three relays, split routes|1,831|1,804|86 s|
|67002|47fec380|Three taps between routers. The operator answers `status` at once|1,576|1,433|Fails|
|67003|47fec380|The same, and takes the answer back; a warden is added|1,752|1,811|79 s|
|67108|bf38cd52|Three taps between routers; a warden is added|1,841|1,910|76 s|

No decoy was heard, and no stream was lost but at its own client's restart. Old clients were served throughout, and took a bundle that the new `refractctl` had signed. They refused the first one with a profile of version 7, and went on with the last.
The new client kept an old state folder's shares and its count of the day's bytes. The step for private addresses worked as written. The step for passwords was not tried.

**The trap.** After step 1, `status` asked about NATs, and the old nodes refused the answer. Then no drain reached them, so `roll` passed over every relay and upgraded the taps first. That is [bug 3990](../bugs/fixed/3990-status-asked-about-nats-too-soon.md). Deleting the line and running `apply` undid it.

The changelog also omitted that `roll --detach` needs `--routes`, and that it goes on to the taps past a relay that it has left. It named the wrong command for `--not-in-series`.

On the five standard decoys, invitations had 5,400 to 6,900 characters, too many for a QR code. On surveyed sites they had 3,338 and 3,822.

## The scripts of the bugs that lost data or gave a wrong answer

[The 17 runs of the last record](record-after-the-bottlenecks.md#the-scripts-of-the-bugs-that-lost-data-or-gave-a-wrong-answer) were made again at bf38cd52, and that of a dead uplink at dff286d0 too.
All exit with 0, except the comparison of the `http://` proxy with plain TCP. There only [bug 1725](../bugs/open/1725-the-held-byte-hangs-a-program.md) differs.

## Rehearsals

Five labs ran on two cores shortly before bf38cd52, with seeds 67011 to 67015, and are not counted above. None lost a stream or had a wrong byte.
In the first, the carrier took a link back while its tap was cut off, and 50 ms later a decoy's resets reached a client. That lab also stalled for 4 s, so that routers dropped their links and 33 plain flows lost packets. The stall came 2 s after a key rotation, but no later rotation repeated it.

## Not covered

- P5, and the taps' delay. An answer that is a millisecond or two early would pass.
- Real browsers as users, real TLS inside the streams, and how long pages took.
- A relay that real users fill. Relays were starved or given few flows.
- The C interface by itself, the whole device, Windows and the local page.
- Outages near the horizon of 15 minutes, and the operator's merges and surveys.
- An `http://` request that never reached its site is excused by any relay's crash, since its own relay is not known.
