# Cover's corner cases

Subject: Cover

These are the details behind [docs/design/cover.md](../../docs/design/cover.md), as of version 0.5.0: corner cases, tuning constants and the reasons for small rules.

## Draws

The offer carries a profile's id and a 64-bit seed, from which client, relay and successor draw the same visit. Bit 0 of the seed
says whether the handshake resumed. Bits 1 to 8 give the round trip in units of 2 ms, which orders steps that do not depend on
each other. The top ten bits are the relay's: see [Receptions](#receptions).

The learner cuts each real visit into *scenes*. A scene is a step that no packet caused and all that follows from it: a page with
its objects, a call to an API, a pushed event. A draw recombines them:

| What | Comes from |
|---|---|
| Number of scenes | One recording. |
| Ending | The recording of the last call, if that was its last too: a client that leaves bytes unread resets. Otherwise the first one. Never that of a visitor who hung until the server's timer closed, unless 1 in 20 or more end so, as browsers do. |
| Pauses between scenes | The same recording, reordered, each moved by up to 2.3 percentiles. |
| Each scene | Any recording's scene at the same place in its visit. But one that opens with a frame left over from the call before follows that call, and no other. |
| A page's objects | The scene's own in a new order, with those that fewer than 1 page in 20 has replaced by other rare ones. A page that was twice seen with the same objects stays as it is. |
| Sizes of uploads, generated answers and events | The scene's, moved by up to 2 percentiles and at most 128 bytes. |
| Sizes that chance decided | The scene's, moved by up to 128 bytes: records in which bodies meet, and cuts of a popular object. A size that was seen twice stays. |
| Sizes of files | The scene's, exactly. A file has an `ETag` or `Last-Modified`, or had the same size whenever it was asked for. |
| Cookie length | Drawn once for the visit. |
| `Date` fields | If the server keeps them in HTTP/2's header table, the first response in each second is longer. |
| Gaps under 4 ms | The scene's, moved within a 63rd of their distribution. So a program that was slow stays slow for as many steps. |
| All other gaps | Drawn afresh from the distribution of gaps of their kind. |

A client passes over a seed whose last call would follow the end of a stream that may have outlasted it in the recording.

## Shares

A censor knows our flows above all because they repeat each other. So a site should have many recordings, and no client needs them all.

| Word | What it is |
|---|---|
| Pool | Up to 32 *batches* of one site: profiles that were [recorded](../../docs/operate/decoys.md) after the listed one. It rolls with no new bundle. |
| Share | A small profile with an id of its own. Every relay cuts each profile and batch into the same shares, mostly of 64 to 127 recordings and 40 to 80 KB. |

A new client fetches one share of the pool, or else of the listed profile. With a pool, it gets the latter with its next tunnel. It stores only that one, and drops the visits that it has drawn from it once it has a share of the pool.
After 8 visits it asks for another, and then after as many visits as that has recordings. Those further shares take at most a twentieth of
what its programs have received through the tunnel, and 16 bytes a second. A relay hands out:

| Kind of share | When | The client |
|---|---|---|
| Unplayed | While it has one, newest first. A tunnel earns one for every 32 flows, and may have 8 more that are not of the newest batch | Plays each recording once and whole, and then remixes them |
| Played | All the pool's in turn, if the pool has as many as the listed profile | Remixes it |
| Lasting | Otherwise, the listed profile's in turn | Remixes it, and stores it |

- Each relay has its own part of a batch's shares, so none goes out twice as unplayed. After a restart a relay counts all open batches as played.
- A client keeps a batch's share for 30 minutes, never on disk, and drops it after a sleep. Then it goes back to its stored share.
- A batch *waits* until it has been sent to every relay and half of them have it, and is then *open*. Once 24 newer ones are open it is *closed*: relays play it for another hour at least, but hand it out no more. So a successor has every visit's share, or leaves the flow to one that has.
- A relay that lacks a share leaves the flow plain. The client then gets in with its starter, and is sent another share.

A batch's shares have version 6. In their seeds, bits 45 to 53 name the recording to play whole, from 1, or are 0 for a remix. Free sizes and gaps are still drawn. If only one of the handshake and the recording resumed, the visit is a remix.
[The journal](shares.md) has the scores.

## Receptions

A server's tickets and `SETTINGS` race the client's first records. Whether they leave before or after those, in how many records and behind which bare ACK,
depends on gaps that the censor sees and the client cannot know. So the relay chooses. A profile holds up to 1,023 *receptions*: when a recorded server got the
client's first record and first request, and how it cut and timed its own. Of 256, the relay takes the nearest to the flight that it saw.

- A reception moves bytes between records and adds none. The client counts the content of the relay's records, and so need not know the choice.
- The choice goes into the seed in the will, so a successor draws the same.
- It also decides whether the first response's head shares a record with `SETTINGS` or with its body. The body's full records stay full, and its first short one makes up the difference.
- There is no choice once the real decoy's first records have passed the gate, with a starter profile, or with one learned without a capture at the decoy.

## The plain visit

Until the relay has proved itself, each client record holds valid HTTP/1.1 or HTTP/2 of exactly the scripted size: the learned
method, target and fields, a random cookie for the rest, and random bodies. The first cookie holds the offer, in the room of the
visitor's own: see [decoys.md](../../docs/operate/decoys.md). Where that is short or missing, the least needed fields give way. A real decoy cuts its records as it likes, so the client then waits for heads and ends of responses instead of counting
records. Like a real client it takes a body of known length as ended with its last byte, and leaves it to the kernel whether a close is a
reset. It obeys HTTP/2's flow control, and closes at a `GOAWAY` or at anything that is not HTTP. Once every request is answered, it
waits for whatever else the script expects, such as the server's close, only until a second after its time.

If the decoy agrees to another version of HTTP than its profile's, the client sends no request and no offer. It closes after the handshake, and rests
the decoy as after a failed one.

## Learning

| Step | File in `src/cover/learn/` |
|---|---|
| Reassemble and decrypt each connection | `dissector`, `decrypter` |
| Mark records that may have waited for the congestion window; their gaps are not believed | `departures` |
| Take each side's times from the capture nearest to it | `transcript` |
| Tell whether either machine was short of CPU | `stalls` |
| Find each record's cause, and the scenes | `causes` |
| Keep how the server met the client's flight | `receptions` |
| Pool gaps by side, role, place and size | `gap_tables` |
| Drop what could identify the visitor | `redaction` |

A server's first records race the client's flight, and their sizes show how the race went. So each waits for as much of the flight as it had
seen in the recording, and follows a bare ACK only if it did there. The first eight gaps of each side are pooled by that outcome.

A request opens a new scene after a silence of a fortieth of the site's longer pauses, within 4 to 100 ms. After less, it was only held up.
The request for a page's *object* needs a second: that is a target with an extension whose requests mostly follow another at once.

Seen from more than 1 ms away, a side's short gaps are mostly the network's jitter, so only their median is kept. A capture at
each end keeps both distributions whole. Do not give `tcpdump` its `--immediate-mode`: waking it for each packet slows the sender.

A profile goes to every user, and so to the censor. It keeps methods, paths, query values of up to 8 characters (longer ones, long names with no value, and names that look random become
zeros), HTTP/2's control frames, and a fixed list of fields such as `Accept` and `User-Agent`. It keeps no cookie, credential,
referrer, body or address. A visit that asks for a random-looking path of a rare kind is left out, up to 5% of visits. Before it can be listed,
`profile probe` takes out every path that a logged-out visitor [does not find](../../docs/operate/decoys.md).

### Captures of a busy machine

A program that is short of CPU stands still at any point. Each side's first write waits for nothing but computing: the client's hello, and the server's first ticket or `SETTINGS`.
If a capture at that side shows over a quarter of them taking 10 ms more than twice the quickest, its machine stalled. `profile learn` says so, and takes the stalls out:

| What stalled | What is learned |
|---|---|
| A handshake flight, or a reception | Only the others. |
| A step within a scene | The gaps under 4 ms of like steps. |
| A response's head, or the start of a visit's end | The same, if a tenth of them came at once. Otherwise the program is taken to have waited. |
| A page, before or amid its objects | One scene. |
| The acknowledgement of `SETTINGS` | It answers them, whatever else had come. |

The stalls stay in the pauses between scenes, in gaps under 4 ms and in how records were cut, so an idle machine gives better cover. With any profile, a client spends at most 250 ms on a flight.

## What visits do not show

`refractctl profile probe` visits the real decoy, and adds to its profile how the server ends a connection that it has given up on: after
which records, how soon, and with a FIN or a RST. Relays do the same, but leave out any pause between those records ([bug 403](../bugs/fixed/0403-no-pause-after-goaway.md)). `decoy add` refuses a profile that was never probed. One that is
listed already, or by an edit of the fleet file, keeps nginx's defaults, and `check`, `apply` and `status` name it.

| Limit | Probe | Default |
|---|---|---|
| Silence between requests | A whole visit without its close | 75 s, then `close_notify` |
| Silence in a request's body | A visit that stops at its first body | 60 s |
| Odd records that are ignored in a row: forged, empty, overlong, ChangeCipherSpec, plain alert, plain handshake | Up to 40 of each, on a connection without a request; the least of three tries | None; an alert |
| Silence before a TCP keep-alive, which goes into the [habits](../../docs/design/tcp.md#formats-and-limits) | Two or three more whole visits without their close; the shortest silence that a connection's first bare ACK ends | What the visits showed, mostly none |

A timer that outlasts `--seconds` (330) is taken to be three times that, or the default if that is longer. A relay waits longer if the visit itself has a longer pause, and at least 60 s for a
client that does not read.

A recorded client that reset its connection has not shown how the server answers a FIN. If a FIN comes in such a visit, the relay sends `close_notify` where most of the profile's servers do.

A relay's packets do not cross the path between the taps and the decoy, so it loses and reorders them as that path does. The gate [counts both rates](tap-corner-cases.md#holes) for each decoy,
and the relay applies them in both directions.

## The client's pace

A client's gaps under 4 ms, and its time over each handshake flight, were the recorded program's work. `profile learn` times an X25519 exchange on its own machine, the client keeps
timing the same, and those gaps are stretched by the ratio. So learn on the machine that ran the browser, or pass `--captured-elsewhere`, which leaves the gaps as they are.

A browser that waits for a core also reads late, and its kernel then acknowledges many segments at once. So at one in three wake-ups for a long record, the client waits as long as a recorded hello took
over their median, up to 40 ms, or as [this machine's threads wait](../../docs/design/cover.md#work-and-waits) if that is longer. A [persona](../../docs/design/personas.md) with no `read_buffer`, such as libcurl, reads at once.

## Site models

A remix from a batch's share draws more anew than one from a listed profile. [The journal](site-model.md) has the scores.

| What | How |
|---|---|
| A page's objects | Common ones change places, and rare ones give way to those of other recordings. A model of nginx cuts their answers into records, with a socket about as full as the recorded one. Each record takes the gap of a like one |
| An upload of over one record | It ends up to an eighth of its size earlier or later, within its last record |
| Cookies' lengths, gaps and pauses | Their tables are smoothed |
| A visit's last call | It was a recording's last too, and brings that one's ending. Where calls overlap, it brings the call before it too |

Objects are redrawn only where the learner finds that a page's objects vary from one load to the next, and that the model writes 70% of the recorded pages exactly. It then stores the objects' sizes as a note, `# bursts: `.

## Measured

`refractctl profile learn` and `profile show`, on the lab's recording of about 3,000 libcurl visits to each decoy, captured at both ends. One core of a shared
32-core Intel Xeon virtual machine. The profiles' sizes are of a later recording.

| Decoy | Captures | CPU to learn | Peak memory | Profile | Mean visit, up | Mean visit, down |
|---|---|---|---|---|---|---|
| `news` | 3.8 GB | 18 s | 750 MB | 1.55 MB | 2.1 KB | 621 KB |
| `files` | 7.3 GB | 21 s | 310 MB | 0.32 MB | 2.0 KB | 1,219 KB |
| `app` | 1.1 GB | 12 s | 620 MB | 0.90 MB | 34 KB | 116 KB |
| `photos` | 3.3 GB | 12 s | 260 MB | 0.36 MB | 509 KB | 0.8 KB |
| `feed` | 0.1 GB | 4 s | 190 MB | 0.60 MB | 1.6 KB | 7.9 KB |
