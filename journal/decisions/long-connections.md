# WebSockets, and finding a site's long connections

Subject: Cover

**Problem.** On the [surveyed sites](surveyed-bed.md) everything rides on short page visits, and a chat, an idle connection, a photo and a call were all dear. The cure was thought to be decoys whose connections last.
On [a bed of such sites](lasting-bed.md) the survey found none: it blocked sockets, left every page within seconds, started no player, and hung for a minute on each large file.

## Playing a socket

**What a plain visit sends.** It must be valid for the real site, whose program reads the messages.

| Option | Verdict |
|---|---|
| The recorded messages | The site would answer as recorded. But a profile is public, and messages hold passwords and what people said. They would also be acted on: a line posted, a key pressed. |
| Data frames of noise | Most programs close at once, and some would take the noise for input. |
| Pongs of the same sizes | Chosen. RFC 6455 has a server ignore them, and any record of 6 bytes or more can be filled. The price is that the server says less than the script, so a plain socket does not look like a real one. |

No byte of ours reaches the site's program, but a socket that no person uses still takes a place there. So a socket with messages needs consent.
That consent is a field beside the one to POSTs, and ends with it. One that could end alone would need a second kind of refusal in the operator's state, with its own marks for clients.

**The hello.** Chromium opens a socket on a connection of its own, offers only HTTP/1.1, and leaves out its application settings: 11 of 11 captured hellos did. A site on HTTP/2 therefore has visits of both protocols.
The hello leaves before it is known whether the handshake resumes, so a seed's kind must not depend on that bit. It comes from other bits, and sockets have pools of their own.

| Where sockets are kept | Verdict |
|---|---|
| A second decoy of the same name | Not built. A client could then play sockets alone, which no visitor does. |
| A profile inside the profile | Not built. Shares, starters and dealing all work on recordings. |
| Recordings with a flag | Chosen. A successor needs nothing new: it draws the same visit from the will's profile and seed. |

**Causes.** Taking the last frame heard for each frame's cause would make two sides that both stream wait a round trip at every frame. The peer counts only if it had heard all that we had sent.

**A slip.** A plain visit waits a second past the script for a decoy that stays silent. On a socket that came at every push, and a visit of 20 s took 75 in the simulator. Sockets get no such second.

## Finding them

**The survey** stays on a page that has a socket or an event stream, or keeps talking. One visit after another would take three hours, so eight browsers stay at once. The stay of 30 to 300 s is assumed.

| Site | Before | Now, from 64 visits |
|---|---|---|
| `notebook` | Refused | Refused: its `robots.txt` |
| `chat` | No socket | 232 sockets in 400 connections |
| `desktop` | Refused | 37 sockets in 305 |
| `dashboard` | 14 requests | 778 requests a visit; 95% talk |
| `radio` | No stream | 8% are streams. Its XHTML comes as `text/xml`, and had not been read for links |
| `video` | 2,482 KB | 2,459 KB |
| `mirror` | Over 12 minutes for 24 visits | 7 minutes for 64, beside six other surveys |
| `dokuwiki` | No upload | 95 KB up on average |
| `drop` | No upload | 306 KB up on average |

All ran on four busy cores. `dashboard` took 25 minutes and `chat` 27.

**`chat` and `drop` were held out, but each showed faults in the survey, which were mended.** The front page's redirect was followed without its fragment; a probe could draw a socket; a bare upload form passed for a maintenance notice;
and an upload page that lists its files had "changed during the visits". No constant of the learner or the client was fitted to either.

**The census** saw only handshakes.

| Option | Verdict |
|---|---|
| Also copy each FIN, for a connection's age and bytes | Not built. A browser leaves a page's connection idle for minutes, which looks the same as a socket. |
| All that the clients of one port in 32 send | Chosen. Their sequence and acknowledgement numbers show both directions, at one tap. Its cost on a loaded link was not measured. |

## What they are worth

Less than was hoped. A client keeps to a site's distribution, so it pays for the site's pages to get its sockets. Each row is the mean of 400 draws:

| Site | KB a visit | Room upward, KB | Seconds with no silence over 4.6 s | MB an hour to listen by it alone |
|---|---|---|---|---|
| `gallery`, of the ten | 7.6 | 0.2 | 0.7 | 5.6 |
| `radio` | 139 | 1.2 | 11 | 33 |
| `desktop` | 172 | 4.6 | 13 | 36 |
| `dashboard` | 3,451 | 114 | 123 | 98 |
| `chat` | 242 | 0.4 | 4.5 | 101 |

So the client rightly listens and chats by `gallery`. `desktop` redraws 15 KB every 3 s, and its client's messages have 16 bytes. `chat` is silent for up to 12 s, and a stream must learn of its relay's death in 5.
What the bed does bring is uploads. [Light use](light-use.md) has the figures.

Made-up sockets show that the client takes a good one. With one that pushes 300 bytes every 3 s, idling took under 0.05 flows a second and 3 MB an hour.
With one of 50 records a second each way, a call took 177 MB an hour and five flows a minute, and was all on time. That needed a change: a call had priced a whole visit against the room of its first 5.6 s, and spent 1,479 MB an hour beside that socket.

## Under crashes

In the simulator, a test kills relays under sockets, and successors play them to their ends.

In the lab, c083da61 and 6d98ef5d added a part to the promise check: 25 kills of a relay in 100 s, with four users of `desktop`, `chat`, `radio`, `drop` and `postgres`. It ran once, on four busy cores, with 4,462 handoffs. **It did not pass.**

| Found | What it was |
|---|---|
| No leak, no wrong byte, no lost stream, no odd packet; 103 errors within 3.8 s of a kill | |
| 540 owned flows and 24 plain ones "stalled" | The checker takes a silence of 25 s for a death, and these sites' real visits idle for 60 to 75 s. All 540 were closed by a FIN from the server's side, 512 of them after a succession, and none was reset in life. They were not held against their scripts |
| Two plain sockets closed by the server at once | TigerVNC had blacklisted its own proxy, probably for our plain sockets, which never log in. **That locks real visitors out too** |
| Two plain visits to `radio` with no answer | The client closed 0.2 s after its request, probably as the recording had. Not traced |
| 281 packets to the origin or the resolver | The ordinary readers' Chromium, and no leak: [bug 3700](../bugs/fixed/3700-the-visitors-lookups-passed-for-a-leak.md) |

[A later judge](lasting-checks.md) has the script. The part was removed at first, since its judge cannot tell a scripted pause from a death. It needs the script, or a limit taken from each site's recordings. The classifier has not scored sockets: a browser makes one in minutes, and a score needs thousands.

## Two things that long connections broke

**Pages that stay open.** A page that lasts keeps its other connections open until the server's timeout of 75 s. Those used up a client's 96 flows, and one modelled download of eight took 121 s in place of 30.
A visit now costs a flow's price for each 16 s of its life, and the slowest of the eight takes 33 s.

**Kinds.** A client keeps the nearest decoy of each kind, so `video` ousted the decoys that serve pages. Visits of over 2 MB are a kind of their own. Its gain alone was not measured.

## Long downloads by large visits: lost

The forecast never chooses a visit whose room comes after its horizon. d8c72b6d gave a download that had gone on for long to decoys of megabytes. In the model, with the ten sites and `video`, as the median of four users:

| Link; size | Forecast | Large visits |
|---|---|---|
| 50 Mbit/s; 150 MB | 31 s, 178 MB, 25 flows/s | 28 s, 185 MB, 9.6 |
| 50 Mbit/s; 25 MB | 6.0 s, 33 MB, 26 | 5.9 s, 50 MB, 18 |
| With 0.5% loss; 60 MB | 14 s, 73 MB, 22 | 20 s, 86 MB, 10 |
| 5 Mbit/s and 2% loss; 30 MB | 47 s, 38 MB, 12 | 62 s, 39 MB, 7 |

A first try let `mirror` serve too. Its rare files of tens of megabytes piled up, and 150 MB cost 343. Many flows are what makes a lossy link fast, so the rule was removed.
One flow a second was out of reach anyway. Visits of 3 MB take two a second at that rate, and about four more a second went to a decoy with room upward, probably for credit.
