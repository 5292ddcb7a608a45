# The client's small rules and constants

Subject: The client and the tunnel

The [client's guide](../../docs/design/client.md) gives the ideas. This entry keeps the constants and corner cases as they stood in 0.5.0.
[scheduler.md](scheduler.md), [working-set.md](working-set.md) and [blame.md](blame.md) have the designs that lost.

## Choosing decoys

A client is told of up to 48 decoys by its bundle, and of up to 256 more by a relay. It sorts them by their mean visit, and keeps one of each kind in use.
With nine decoys or fewer it uses them all.

| Kind | In the lab | Good for |
|---|---|---|
| Trickle | `feed` | Listening, and small talk |
| Calls with bodies; fetches without | `app`; `tiles` | Handshakes and requests |
| Uploads; slower posts | `photos` | Sending |
| Pages, heavy or light; downloads | `news`, `docs`; `files` | Receiving |
| Light visits: slight, mostly requests, small pages, small downloads | | Listening and sending, where no site has feeds or takes bodies |
| One burst, as of a host of pictures | | Receiving. Little of such a visit outlasts the page |

- **Search.** Only a visit shows whether a decoy works from your network. A kind with no working decoy has up to six on trial, each replaced when it fails. The fewer have worked, the sooner the next
  try starts, but no faster than the link carries them. After 24 failures in a row the
  next waits, twice as long each time, up to 8.5 minutes.
- **Before any decoy has worked,** a plain flow may be the station's refusal. So a search that finds nothing goes round again, and the first decoy that works earns the failed ones another try. One that was blocked while others answered sits out the rounds of two minutes.
  These later tries start four round trips apart, and slow down to 32 within one round. From then on the decoys take strict turns.
- **The nearest wins.** Every fourth visit goes to a challenger, until four of the kind have worked. It takes over if its round trip is a tenth shorter. Challengers come from the catalogue
  before the bundle.
- **Profiles.** A trial needs only the starter, of a few KB. A [share](../../docs/design/cover.md#shares) is fetched once a decoy has worked and is the best of its kind.
- **Blame.** The client logs its last 512 outcomes, and derives every rest and its state from them. A failure counts against a decoy only if others went on working. If one that was working failed too, and none worked
  for 1.5 s, that was an outage, and counts against none. For failed handshakes, to work is to answer, which a sign-in page cannot fake. For plain flows it is to be taken over, and an outage takes two decoys.
- **Rests.** A decoy whose flow is not taken over rests, up to 8.5 minutes: twice as long each time, or four times if it has never
  worked. A tunnel that has had bytes to send and no room for 3.5 s tries its decoys in turn, and after 8 s those that rest too.
- **Outages.** A decoy that has worked is replaced only after another has worked since it failed. While streams wait for a relay that seems dead, a flow tries it each second, every other time by a decoy that has worked.
  Every other try for a new tunnel goes to such a decoy too. While no handshake succeeds, a program that connects causes a try at once.
- **Unlisted decoys.** One that a newer bundle or catalogue leaves out is dropped at once if the listed ones that work can load a page, with room both ways. If they cannot, and it had worked or was in a bundle, it is kept until they can: a site may be listed again, and is that user's only way to hear of it. One that the bundle marks as opted out is always dropped at once. All this holds for a bundle that you give by hand too, unless you have deleted `given.bundle`. A bundle that 0.3.0 signed has no marks, so a site that has opted out counts as merely unlisted until you get one that a later version signed.
- **Changed decoys.** One whose addresses, port or profile change still counts as having worked. A catalogue's site is visited with its old starter until the new one has come. If it had worked or was in a bundle, an address or port that it loses is kept as an unlisted decoy is, and takes turns with the listed ones: at most four of each family, each only as it was once listed.
- **Back-off.** At most six handshakes with one decoy are under way, as in a browser. The next waits for its turn, or for a SYN that has had no answer for 4 s to be given up. After one that failed or was silent for 2.5 s, or for twice as long as the last that worked, the decoy gets one try at a time, each after
  twice the last pause, from 0.25 s. While the relay is crowded, or [too many flows stay plain](stalls-at-the-client.md), each that the station refuses doubles the time between flows, up to 3 s, and flows that are taken over bring it down again. Of a burst to one decoy only two count, if another decoy is served meanwhile.
  From 4 s after the last refusal it halves twice a second.
  A decoy that is often refused while another hardly ever is only rests: its failures say nothing of the station. That other must have won since the last refusal.

## Scheduling

A visit's sizes and gaps are fixed when it is drawn, so the client can only choose which to start and when. It knows each
visit in advance, and so can forecast how much room its flows will have in each direction over the next 5.6 s.

A *burst* is all that follows when a program speaks after 3 s of quiet, or opens a stream after 10 s or 16 streams without a pause. The client remembers, in memory only, how large each host's bursts have been.

| The burst is | When | It gets |
|---|---|---|
| A page | By default | Room for what is announced, and for a guess at its further objects. Less is guessed for a host of light pages. A second counts for a third once the page cannot end within about 3 s, so large pages are slower and waste less. |
| Small talk | That host's bursts stay under 2.5 KB | Light visits, timed to leave room for a line about every 1.8 s. A quicker visit is started if none is coming. Typing keeps one quick visit going. |
| A transfer | It has few streams, and has passed 2.4 MB down or 140 KB up; or it began with a long login, as ssh does | Room for its backlog and for more of the same, since scp and git send only a window at a time. An upload is not held back for room that would be just as dear later. |
| A batch | Three answers of 100 to 250 KB follow each other with no pause, as with apt | Room for the next answers, before they are asked for. |
| A video | Large answers follow each other with no new stream | A thrift of 0.45 at most, so that it keeps its rate. |

- **`forecast`** starts a visit to the decoy whose visits most shorten the expected wait for their bytes, if they save `--thrift` seconds a megabyte.
- **`level`** starts visits until the coming second has room for the backlog and a reserve.
- **Early data.** A new stream's destination, and what other streams have to send, ride in the body of a visit's first request, a round trip before the relay's proof, and only to a decoy that has worked.
- **Fairness.** A decoy's visits are cut into 12 strata, by size and by how early their bytes come. For each that is played another is drawn blindly, and its stratum is owed one.
  The scheduler may pick any stratum while the debts come to less than one visit in 24 of those played, and to 24 at most.
- **After a crash.** The first filler record, or a flow that falls back, starts the search for another tunnel, with the visit that soonest brings a greeting and room for an exchange.
  That tunnel has a thrift of 0.14 at most for 1.4 s. The lightest visits probe the old relay, in case it was only paused; if even those are over 50 KB, only after 3 s.
- **Floor and ceiling.** A backlog gets up to 16 KB/s of the cheapest room at any price. Beyond eight, the open flows to a decoy hold
  at most five seconds of the link.
- **Throttled decoys.** If all flows to a decoy crawl, another decoy is tried beside it. If that is four times as fast, the first one's room is forecast at the rate that was seen, for a minute.
- **Slow links.** At 128 kbit/s, 200 KB take 25 to 35 s. Three such answers at once take over 100 s, and may be silent for a minute.
- **Idle.** While a stream is open, the decoy with the cheapest steady trickle is kept playing. If its visits are over 50 KB, each waits for 1.2 s of silence, and
  for the [idle budget](../../docs/use/client.md#what-it-spends).
  With none open there is no traffic, but for up to 45 s of fetching profiles.

### Too little room

The client can only be as good as the decoys that work from its network.

| With no decoy that | |
|---|---|
| Takes frequent small requests | Pages take half as long again, and twice the cover. |
| Takes uploads or such requests | It sends about 4 KB/s, for up to 600 bytes of cover each. Pages take 8 to 10 s. |
| Has room upward within a second | A new stream takes about 6 s after its relay dies, since such a visit first speaks after 2 s and the stream needs two turns. |
| Has any room upward | Nothing is sent: `little room` after 10 s, and `no room` after 45 s. |
| Sends downloads or answers of any size | `little room`. A trickle brings 16 KB/s, so a page takes minutes. With only sites for uploads, `no room` after 20 s. |
| Holds a connection open | An idle tunnel or a chat takes the whole [idle budget](../../docs/use/client.md#what-it-spends). |
| Holds a connection open or takes frequent small requests | The same, and pushes and lines take tens of seconds. |

It gives up, with `no room`, only if a page of 1 MB would both take over three minutes and cost over 100 MB. If a decoy with room has worked since the start, it first waits 45 s for that. Its own fetches of profiles do not count.
That state holds a stream with a backlog in the direction that lacks room: 16 KB downward, or any upward. No visit is started for its bytes, but it stays open, and goes on once there is room. Each gets a byte about twice a minute. Held streams alone cost one visit every 10 s, and over 64 of them more in proportion.
One that is getting on, by 200 KB in 45 s both ways together, is served all the same, and meanwhile new ones are let in.
In both states, while programs want something, the decoys that would help are tried in turn: one each 2 s at first, and later one each 30 s. The state ends as soon as one works, or the network changes.
After 30 s in which no program has asked, and every ten minutes otherwise, nothing is refused for 5 s, so that a trial can end the state. No room is bought meanwhile for an answer of 16 KB or more.
A tunnel that is ten minutes old and has no stream is replaced, since a new one first asks for a newer bundle. After an hour of `no room` it tries again in earnest.

## States

While some decoy works and the relay is heard, the failures of other decoys change no state. Nor do those of blocked decoys while others answer. It tries again whenever a program connects, and forgets which decoys failed after a sleep or a change of address. A second address that only other decoys are reached from is no change. It never
looks up or dials a destination itself.

## Corner cases of the proxy

| Case | Result |
|---|---|
| No tunnel within 10 s, as when every relay is full or late, or only one that has [too little room](../../docs/reference/tunnel.md#delivery) for its streams; or within 45 s, if the client has one whose relay is silent, or a handshake is slow but gets on | SOCKS code 3, HTTP 503 |
| The relay dies, or is restarted or removed | Streams that have not had their "success" ask another relay too, and the first to connect gets them. So a destination may see one more connection, which brings no byte, and a refusal waits until the first relay has answered or is known to be gone. The rest are reset as soon as it has restarted, or within 5 s if it stays away. A pause or cut of up to 3 s, or any fault of a tap, loses no stream. A destination that serves one connection must refuse a second, and not leave it waiting. |
| No flow reaches the relay | Streams wait for 45 s from the first flow that fails, and are then reset. A new stream of which the relay says nothing for 45 s is refused. |
| The state is `pages wait` | Streams with 16 KB waiting only trickle. Beyond two new streams to a host, further ones get no answer until the turn. None is refused or reset. |
| The daily cap is reached | Streams are reset, and new ones refused. |
| The state is `no room` | Streams that are [stuck for lack of room](../../docs/design/client.md#too-little-room) are held, and as a rule new ones refused. |
| The destination resets | The bytes before that, and then a reset. A program that reads nothing for 30 s gets the reset without the rest. |
| The program half-closes and waits for the end | It sees the end only once the destination's TCP has its whole upload. One that has closed, or had seen the end before it finished, cannot be told of a loss. |
| The program is on another machine, or in another network namespace | In the two cases above only its TCP is seen. It must read enough to reopen its window every 15 minutes, or every 30 s if over 32 KiB of its own can no longer be sent. It has half-closed only once its FIN has arrived. |
| The program closes, and the destination hangs | The stream goes about 70 s later, or once its upload is delivered. |
| An `http://` request, as apt and wget make | The connection is kept, and requests to the same site share one stream. It closes after an upload, or an answer whose end a program could mistake. A head may have 300 KB. An answer that is not valid HTTP becomes a 502, and malformed chunks reset both ends. Of upgrades, only WebSocket passes. |

A tunnel holds 512 streams. Further ones wait for room, and are refused (SOCKS 1) once none has come free for 45 s. One that its program has reset counts until its destination has read it, or has read nothing for 15 minutes. Connections beyond the limit on open files wait to be accepted.

## Spending

Idling, small talk and held streams get 100 MB an hour. Most users need a fraction of that. Where no decoy with light visits works they wait instead, and the log says `saving data` once.
`--idle-budget 5000` lifts that. Pages, transfers, typing and a stream's first 10 s never wait for it, nor do more than 4 KB.

| With the lab's decoys, in the model | Idle: MB an hour; longest wait of a push | A line every 5 s: MB an hour; median wait |
|---|---|---|
| All five | 7; 2 s | 22; 0.9 s |
| No `feed` | 85; 9 s | 93; 0.4 s |

A relay must be asked every 10 s, or streams would not get their 45 s in an outage. So a user whose lightest visits average over 250 KB pays more than the budget: 200 MB an hour with visits of 500 KB.
A pause also delays the error of a stream whose relay has died, from 5 s to at most 15.
A client that has never met a station may spend half of the budget on tries at once, and the other half in each hour.

Where no decoy takes uploads, a megabyte sent can cost hundreds. If the first 5 MB that an upload spends carry under an eighth as much, the log says `costly upload`, with the data that each megabyte takes.
It says so at most every ten minutes, and not while you receive more than you send. The upload goes on unless you cancel it.

With `--daily-cap 500` the client starts no visit once those under way will take it to 500 MB, until midnight. They play to their end, since leaving
early is rare in ordinary use, but 2 MB past the cap they are left as a user cancels a download. So is any plain visit that has fetched twice its size and 1 MB more.
If a visit that plays on has no room to tell the relay that the streams are gone, up to two light ones are started for that, within the same 2 MB. If they do not get through, that visit is left.
