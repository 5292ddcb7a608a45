# A record of clients under faults, after the work on bottlenecks

Subject: Testing

A tester (a model) that wrote none of the code checked what had changed since b8fecf73, on the real programs. The last runs were at b7adff03.

**No decoy was heard, no byte was wrong or repeated, and no cut looked clean. No request arrived twice, and no stream was lost without its relay or client.** Bytes followed six errors, all from a killed client whose relay had no uplink.
The record found one new bug, now fixed: a flow [closed instead of sending its offer](../bugs/fixed/3920-a-flow-closed-instead-of-sending-its-offer.md). It also found that users went back to a starved relay, which acfa2707 changed.

## What is promised

The project's promises and the manual's on streams are in [the claims](#the-claims). These are new, or no record had seen them.

|Part|Promise|Where|Result|
|---|---|---|---|
|A tap's queues|Several queues on a port change nothing for a flow|tap.md|Held, in 17 labs|
|Warden|A link opens once its tap has caught up, unless another is missing|warden.md|Held, in 21 openings. Ordinary flows lost packets only at a tap's death|
|`roll`|No stream is lost, with `--detach` too|station.md|Held, in seven rolls. A warden moved the routes in three, and a command in one|
||It passes over a relay that is not idle in time|station.md|Held. It waits for flows too, and one outlasted the last stream by 20 s|
|Overload|No stream ends with a turn, and one that is sent elsewhere arrives once|overload.md|Held. Relays counted at least 215 that they sent away|
||Each user's next page loads at another relay|overload.md|Broken at first; see below|
|Exit address|It changes only if the relay fails, sends the user away or leaves flows plain|relay.md|Held, except at stalls of the machine; see below|
|Queued paths|No answer comes sooner than the decoy's could|relay.md|Held, against the route's shortest trip|
|Held dials|A program hears of success only once the relay has connected|client.md|Held|
|Long connections|Calls and downloads end with an error at a crash, and with nothing else|tunnel.md|Held, for 1.5 GB and 27 associations|
|Go|As the library; a dial whose context ends sends nothing|library.md|Held, in 568 dials, of which 24 ran out of time|

## Method

The ends of the streams are those of [the earlier records](record-after-final-errors.md): each follows a script, and logs what it sent and got. Packets were captured at the censor, the decoys and the destination.
An earlier tester's checker judged the logs and flows. A new one judged late bytes, exit addresses, the times of answers and the warden's openings. Neither uses the project's judges.

Pages were two to seven streams that opened together, and some of their programs gave up or closed at once. From seed 66112 on, two streams in three began as TLS does, and most of a page's went to one host, so that dials were held.
A Go program dialled with the package, and handed each connection to the same scripts. Every lab had Chromium's persona. In nine, each of a tap's queues had a thread of its own.

|Seed|Commit|Lab|Faults, which overlap|
|---|---|---|---|
|66101|20ac0865|Queued paths, two shards|Relays killed, powered off, paused and cut; taps killed, paused and cut; routes moved|
|66102|20ac0865|Ten users, one queue a port|The busiest relay held to 15% of its time|
|66103|20ac0865|Four relays|`roll --detach --routes`|
|66104|20ac0865|Routers and a warden, queued paths|Taps hung, powered off, cut and killed; the warden cut and killed; relays killed|
|66105|d98d054e|Lasting sites; calls, 60 MB downloads, Go|Relays killed, restarted, powered off, paused and cut|
|66106|d98d054e|12 users, `max_flows` 70|Relays killed; a tap and a user cut off|
|66107, 66109|c110bba6|Routers and a warden|`roll --detach`; in the second, relays and the warden killed, and routes moved|
|66108|c110bba6|12 users, queued paths, Go|`max_flows` of one or two relays cut to 16 to 40|
|66110|c110bba6|Sawtooth queues, two route groups, two shards|12 kinds, of relays, taps, an uplink, a user and the censor|
|66111|80436585|12 users|One relay held to 30% of its time, and others killed|
|66112|bad01c51|Surveyed sites, queued paths, Go|Relays, uplinks and taps|
|66113|bad01c51|Eight users|Clients killed, stopped, paused and cut off; frozen flows; dead uplinks; few flows|
|66114|bad01c51|Lasting sites, queued paths; calls, 80 MB downloads|Relays restarted and powered off; taps killed and cut; routes moved|
|66115|b7adff03|Surveyed sites, queued paths|None|
|66116|b7adff03|Routers and a warden|Taps hung, powered off, slowed and cut; relays powered off|
|66117|b7adff03|One tap|Three rolls, whose wait was too short for that tap|
|66118|b7adff03|Ten users, queued paths, Go|One relay held to 20% of its time; few flows; taps killed|

The one forecast is in the runs from bad01c51 on. Loads lasted 100 to 385 s. There were 178 faults and rolls, 12,723 streams, 4,000 `http://` requests and 3 GB.
Up to five labs shared six cores of a busy machine. No capture and no link missed a packet.

## The claims

|Claim|Checked|Broke|Why|
|---|---|---|---|
|The decoy is not heard after a handoff; a sequence number keeps its bytes|57,057 flows|0||
|No gap at the handoff|57,053|0||
|No answer comes sooner than the route allows|1,108,817 ACKs|0||
|No wrong, repeated or reordered byte|22,088 directions|0||
|No cut looks clean|21,058|0||
|A clean end after one's own FIN means that the upload arrived|10,051|0||
|A stream or request reaches its site at most once|16,474|0||
|A refused stream, or a second dial, brings no byte|215; 75|0||
|A stream is lost only with its relay or client|15,232|0||
|An `http://` answer is its request's, and whole if it looks so|3,981|0||
|No datagram is wrong or doubled|211 associations|0||
|Nothing arrives over 50 ms after its program's error|721|6|A killed client and a dead uplink|
|An upload that a crash cuts ends in an error|225|12|Bug 1362: the program had closed, or seen the end|
|An error comes within 5 s of a relay's death, with no other fault near|118|0||
|A new stream works 2 s after a crash (a goal)|44|9|The only other relay was full|
|No end waits 60 s with no byte and no error|24,891|1|A site's reset was lost with the uplink, as on plain TCP|
|Between faults an association carries most datagrams|52|1|Large datagrams: bug 1470|
|A taken flow is closed, not reset|56,793|297|Its tap was cut off or lost its memory: bug 11|
|An ordinary flow loses no packet|2,013|10|Within 0.5 s of a tap's death: bug 33|
|A refused flow loses no packet|5,631|8|A tap died (7), or was slow (1)|
|A refused flow gets the decoy's answer|5,180|4|Bug 3920 (1); a claim had won as its gate was cut off (3)|
|No log or metric names a user or site; no daemon ends by itself|466; 224|0||

Causes are inferred from the faults' times, except where a flow's packets are described. A fourth claim that won as its gate was cut off was Go's, which kept no log of flows. All four flows were reset about 3 s later.

**Bytes after an error.** Twice a client was killed while its relay's uplink was dead. The relay delivered what it had acknowledged 14 to 19 s later, as promise P2 demands. The manual admitted this for a stopped client, and now names a killed one too.

**Going back to a starved relay.** A chat kept a user's first tunnel open. Once one flow got through to it, the client dropped its sound tunnel and went back. One page then took 35 s, where the last had taken 0.9 s.
One of seven users who had left went back, and another saw three exit addresses. After acfa2707 none of 36 did, though one stream that was already dialling was answered there.
In seed 66106 a full relay also kept 21 tunnels in line for 12 users, since those that it had sent away kept their places. That was changed too, and not measured again.

**Exit addresses.** Users changed relay 346 times. Of those, 298 were beside a fault, 22 left a relay that rationed, and 19 went back to an older tunnel. Two more fit the going back above, and one came just after a crash.
Four had no staged cause. In each the machine seems to have stalled, since several relays at once missed their taps. One or two streams then went through another relay, and the user came back within 3 s. So a site can see another address after a brief stall.

## The checkers' own errors

All 17 planted faults were caught, among them a wrong byte, a doubled request, a late byte, a decoy's packet, an early answer, a changed exit and an early opening.
Three answers first seemed too soon. The checker had timed them from a repeated segment that also carried new bytes, and was mended. The older checker's rule that a silent tap stops all handoffs does not hold beside a warden, and was left out there.

## The scripts of the bugs that lost data or gave a wrong answer

Each ran twice, the second time at b7adff03.

|Script|Exit code|
|---|---|
|3000 and 1780: a request after its error|0|
|1102 and 2002: a cut resets streams|0|
|2201: shedding; 3001: a dead resolver|0|
|3106: a large page on a poor link|0. A first try ran out of time while it surveyed its sites|
|3204, 3205, 3208 in both forms, 3209, 3210 and 3211; odd `http://` answers|0|
|One user's 2,400 streams, in a cut and with a dead uplink|0|
|The `http://` proxy against plain TCP|**1**: only [bug 1725](../bugs/open/1725-the-held-byte-hangs-a-program.md) differs|

## Not covered

- P5, and the taps' delay. Answers were held against the route's shortest trip less 1.6 ms of jitter, and not against what each flow had proved. So an error of a millisecond or two would pass.
- Real browsers as users, and real TLS inside the streams. How long pages took was not judged.
- A relay that real users fill. Relays were starved or given few flows, and had at most 12 users.
- The empty start of a route group's only tap, a link that is taken back, and a warden that only holds.
- Go's `Close` under load, the whole device, Windows, invitations and the local page.
- Faults of over 40 s, but for the scripts' 70 s. The operator's merges, private hosts and surveys, which have no such script.
