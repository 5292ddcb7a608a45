# A record of clients under faults, after the warden, the library and invitations

Subject: Testing

A tester (a model) that wrote none of the code checked what had changed since 1f7e10b9, on the real programs. Seeds 37001 to 37007 ran at 50dc94b6, and the rest at 79becef2.

**No byte was wrong or repeated, no cut looked clean, and no stream was lost without its relay or client.** One decoy was heard, on a link that the carrier had taken back, as the manual warns. Bytes followed 13 errors, each from the user's own stop of the client. The manual had admitted only some of those.
The 281 packets that a promise check had taken for a leak were the lab's own: [bug 3700](../bugs/fixed/3700-the-visitors-lookups-passed-for-a-leak.md).

## What is promised

|Part|Promise|Where|Result|
|---|---|---|---|
|Queue readings|They change only the times at which packets leave|relay.md|No decoy was heard, and no stream suffered|
|Window updates|The client adds them as it reads, and a relay passes over them|cover.md|No stream suffered|
|Room elsewhere|A crowded shard's new streams are dialled through another tunnel, and open ones stay|overload.md|Held, for 24 streams|
|Warden|It and its hook may fail as nodes do, and no decoy is heard|fault-model.md|Held|
||On a link that is taken back, flows that began while it was closed can be heard|warden.md|One was|
|Library|Bytes arrive once and in order, and a cut is a reset|library.md|Held|
||An error is final|library.md|Held, except at `refract_stop`|
||A stop takes about 3 s at most; a change of network ends no stream|library.md|3.02 s, the longest of 20; held|
|Invitations|A link reaches a relay, and fetches the bundle|invitations.md|33 of 33|
|The page|It connects from a pasted message, and again after a disconnection|local-page.md|Held|

## Method

The ends of the streams are those of [the last record](record-after-final-errors.md): each follows a script, and logs what it sent and got. The faults and the checker are new, and use none of the project's judges.
Packets were captured at the censor, the decoys and the destination. A flow counts as taken over from its first bytes that the decoy never sent.

In every lab, three users began with only an invitation. One embedded the shared library, dialled through its C interface, and reported a change of network every 13 or 26 s. From seed 37008 on it also stopped and started its client every 26 s.
One gave the page the requests that its script sends, and disconnected about every 25 s. One used the terminal. The others had the bundle.

|Seed|Lab|Faults, which overlap|
|---|---|---|
|37001, 37004|Real routers, three taps and a warden that drains|Taps hung, powered off, cut, slowed and killed. The warden killed, paused and cut, and its hook killed. Relays killed, paused, cut and powered off. Routes moved|
|37009, 37010|The same, with Chromium's persona and `queue_ms=10`|The same|
|37007|The same as 37001, with two taps|A tap cut off, and its closed link taken back, three times|
|37002, 37011|Chromium's persona, `queue_ms=10`|Taps and relays killed, paused, cut and powered off. Routes moved|
|37005|The same, with only `feed` and `photos`, for window updates|Relays killed, powered off and paused|
|37006|Five lasting sites and `postgres`|The same, and taps killed, paused and cut|
|37003, 37008|Eight and ten users, `queue_ms=10`|One and two relays held to a tenth of their time for 40 s. Another killed, paused and cut|

Each load lasted 60 to 130 s. There were 275 faults, stops of clients and moves of routes. The warden closed 22 links and answered 1,097 watches. In seed 37005, 1,351 flows had a client's segment of a window update's size after their fifth second.
Up to five labs shared four cores of a busy machine. No capture and no link missed a packet.

## The claims

|Claim|Checked|Broke|Why|
|---|---|---|---|
|The decoy is not heard after a handoff|12,534 flows|1|A link was taken back|
|A sequence number keeps its bytes, in the captured start of each segment|12,534|0||
|No wrong, repeated or reordered byte|6,218 directions; 863 of the streams were dialled|0||
|No cut looks clean|4,418|0||
|A clean end after one's own FIN means that the upload arrived|1,280|0||
|A stream or request reaches its site at most once|5,827|0||
|A refused stream sends nothing|319|0||
|A stream is lost only with its relay or client|2,639|0||
|Nothing arrives over 50 ms after its program's error|617|13|The client was stopped|
|An `http://` answer is its request's, and whole if it looks so|2,184|0||
|No datagram is wrong or doubled|227 associations|0||
|An error comes within 5 s of a relay's kill|121|20|No other relay could say so in time|
|Nothing goes straight to the origin, and no daemon ends by itself|11 labs|0||

**The decoy that was heard.** The flow began 0.2 s before its link was taken back, while the tap was cut off. The decoy's last record and FIN came through. The warden drained the link again 0.2 s later, since `may_drain` was still true.

**Bytes after a stop.** Six went to destinations that read slowly or not at all, up to 12 s late, which the manual admitted. Seven went to destinations that were reading, 0.2 to 2.1 s late, because the relay was paused or starved, or a tap was cut off.
In one, a chat's last line and its FIN arrived 0.4 s after the program's reset. A stop cannot call back what is under way, and could only delay the error. The behaviour was left, and the manual now states it.

**Uploads lost at a stop.** Twice a destination ended its side first, and the program then wrote and closed. The user disconnected seconds later, beside a paused or cut-off relay, and the bytes never arrived: 8 of them, and 1.4 MB. The destination saw no end.
A third closed program lost 15 KB at a stop, beside a starved relay. That a closed program is not told was known. But the library's guide had offered reading to the end as proof of an upload, and now excludes this case.

**The slow errors.** Fifteen took 9.2 to 10.5 s, while both other relays were starved. Five took 5.3 s, while a tap was cut off and the warden was paused. These causes are inferred from the faults' times.

## The checker's own errors

Planted faults were caught: a short stream, a wrong byte, an early error and a decoy's packets. Two first findings were the checker's, and it was mended and run again on every record.
It had read past the end of a decoy's capture, and had mixed up two connections from one source port. One stream stayed open at its destination, because the program that embedded the client exited as it closed.

## Not covered

- P3, P4 and P5. Plain flows were counted but not judged, nor were gaps, headers, or how a dead relay's flows close. So nothing here shows that a successor counts window updates rightly.
- A decoy's bare ACK after a handoff, unless it lay beyond the relay's first byte and had kept its mark, which real routers remove.
- Go, the library's `protect` and TUN device, the daily cap, Windows, real browsers, and the page's own script, guards and erasing.
- A warden that only holds, a restart of BIRD, two route groups, several shards, and a sawtooth queue.
- Faults of over 40 s, dead uplinks, altered or expired invitations, and faults during a link's first visits.
