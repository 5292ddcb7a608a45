# A record of clients under faults, after errors were made final

Subject: Testing

A tester (a model) that wrote none of the fixes checked [the two rules](../decisions/final-errors.md) on the real programs, at 5a7da55d. One record of the 16 (seed 57010) ran at 9bdd4fad.

**The rules hold, with two exceptions.** A relay that is removed while it still runs delivers after the error ([bug 3470](../bugs/fixed/3470-a-removed-relay-delivers-after-the-error.md)). An uplink that is dead for three minutes costs the streams that have no upload under way.

## Method

The recorder and checker are those that an earlier tester (a model) wrote for 5b999a08, and use none of the project's judges. Both ends of each stream follow a script and log what they sent and got. Packets are captured at the censor and the decoys.
That checker was left as it was. A second one adds what it omits: a capture at the destination shows any new byte that arrives over 50 ms after its program's error, even by `http://` or at a site that is not reading. It also times errors from a relay's restart.

|Seed|Faults|Notes|
|---|---|---|
|57001|Eight users away or killed for 840 to 960 s||
|57002|Relays' cuts of up to 75 s, and a dead uplink|`queue_ms=10`|
|57003|Kills, restarts and losses of power||
|57004|A cut, a hang and a dead uplink, of 780 s each||
|57005|Relays, taps, uplinks and users, overlapping|`queue_ms=10`|
|57006|Cuts, uplinks, kills and losses of power, overlapping|Mostly `http://`|
|57007|Kills and losses of power|`queue_ms=10`, Chromium's persona|
|57008|Clients, the censor and a cut, overlapping||
|57009|Uplinks, a resolver and partial cuts, overlapping||
|57010|Relays and uplinks, overlapping|`queue_ms=10`|
|57011 to 57016|While sites have stopped reading: a kill, a restart, a kill in a cut, a kill with a dead uplink, and a removal of a dead and of a cut-off relay||

They had 133 faults, 3,103 streams, 3,061 `http://` requests, 213 UDP associations and 9,791 takeovers. All but one used libcurl's persona. Up to eleven labs shared six cores of a busy machine.

## The claims

|Claim|Checked|Broke|Why|
|---|---|---|---|
|Nothing arrives after its program's error|427|2|Bug 3470|
|A stream or request reaches its site at most once|5,953|0||
|A stream is lost only with its relay or client|5,226|31|An uplink dead for 780 s (18); a sleep of 960 s, past the horizon (13)|
|An error comes within 5 s of a kill or restart|175|12|A stall of the machine (9); a tap's daemon was dead (3)|
|No wrong, repeated or reordered byte|4,192|0||
|An `http://` answer is its request's, and whole if it looks so|3,043|0||
|No cut looks clean|4,138|0||
|The decoy is not heard; no gap at the handoff|9,791|0||

No cut of a backplane, hang or pause cost a stream, and no absence of up to 910 s did. The recorder's programs never ask again, so only bug 3470's two requests could have been done twice.

**The dead uplink.** It reset 18 of its relay's 45 streams, 175 to 185 s in. They were all the streams with no upward byte under way, awaited downloads and answers among them. Each program had an error, and nothing followed it.
The cause is the relay's TCP keep-alives, which a program on plain TCP has only if it asks. The manual states this limit. Uploads and chats outlived the 780 s.

**The slow errors.** After one kill, nine errors took 14.3 and 17.7 s. In those same 15 s, all four labs whose flows were compared took almost none over, so the machine had stalled.
Three errors came 7.8 s after a restart, and 0.3 s after a killed tap was back. The slowest of the other 163 took 4.2 s. Waits from the loss of power itself are as long as the loss.

## The first checker's other findings

|Finding|Cases|Cause|
|---|---|---|
|An error over 5 s after a relay's death|50|The nine above. The others are counted from a loss of power or a cut, as the old promise was; so are four associations.|
|A wait of 60 s with no byte and no error|35|A dead uplink, as now intended (33). A site whose reset was lost with the uplink (2).|
|A taken flow is reset|22|Cuts and wiped taps (13, bug 11); no successor (6); the stall (3)|
|A client's segments have no answer for 7 s|4|The stall (3); a tap was away (1)|
|A crash cuts an upload whose program has closed, with no error|8|Bug 1362|
|A closed upload does not arrive whole|3|Past the horizon|
|A new stream takes over 2 s after a crash|2|The stall|
|A refused flow loses a packet|2|Held for a claim: bugs 13, 14 or 407|
|A refusal comes at once, as HTTP 502 or SOCKS4 91|2|The client was stopping, and sent nothing|
|An association carries 24 of 75 datagrams|1|Beside a restart, just after the stall; not traced|
|`/health` fails with no fault|1|The recorder had not noted its own cut|

Causes are inferred from the faults' times.

## The scripts of the fixed bugs

|Script|Exit code|
|---|---|
|3000 and 1780: a request after its error|0, 0|
|1102 and 2002: a cut resets streams|0, 0|
|2201: shedding; 3001: a dead resolver; 3106: a large page, on surveyed sites|0, 0, 0|
|3205; 3208 in both forms; 3209; 3210 and 3211|0 each|
|3204: a site's dead address|1 at 5a7da55d, which lacks its fix; 0 at 9bdd4fad|
|One user's 2,400 streams, in a cut and with a dead uplink|0, 0; all whole|
|The `http://` proxy against plain TCP, in 27 cases|1, twice|

The run for 3106 and the two with 2,400 streams fell around the rebuild from the one commit to the other.

Both runs of the last differ in [bug 1725](../bugs/open/1725-the-held-byte-hangs-a-program.md), where tinyproxy and privoxy hang too. In the first, which spanned the stall, curl also exited with 0 in the case of bug 1722, though its site had reset the upload.
It had its error in the second run, and in 12 of 12 repeats. A reset that comes after curl has written its whole body gives 0 on plain TCP too, as a run with no rate limit showed. So a late reset is the likely cause, but that run kept no times.

Not checked: real browsers, Windows, the whole device under faults, a relay's cut beyond the horizon, and bug 3300, which no stopped client met.
