# Reliability without timers

Subject: The client and the tunnel

**Problem.** A stream must outlive flows that last seconds and may freeze or die. Yet the tunnel cannot choose when a record is
sent: an acknowledgement may wait ten seconds for a record of an event stream. So the usual signal, a missing acknowledgement after
a round trip, says nothing.

| Option | For | Against |
|---|---|---|
| A timer per frame, from measured round trips | Familiar | The delay of an ack runs from 40 ms to 10 s with the visit in play. A safe timer is useless. |
| Trust TCP's acknowledgement | Free, and prompt at the relay | The client cannot see it portably, a censor can forge it, and a closed socket swallows bytes that it acknowledged. |
| Cumulative acks per stream | Simple | Twelve streams need twelve acks, and an HTTP/2 request has about 40 bytes of room. No sight of holes. |
| **One ack per flow, and copies in spare room** | One offset covers all streams. Copies cost nothing on the wire. | A ledger per flow. |

The first three were rejected by argument, not built. The last works because a tunnel that is stuck always has spare room: either
the queue is empty, or credit has run out behind the hole. `tests/tunnel/property_test.cpp` checks that with frozen flows, flows
that die with records in them, and forged TCP acknowledgements.

**What failed.** The first version let TCP's acknowledgement hold a frame back for 5 s, on the guess that a delivered record is
all but certain to be read. In a virtual-time download, a hole of 77 KB stood for over 3 s while megabytes of padding passed: the client had closed
the socket with records unread. The last ack fixed it. The same download went from under half of the link's rate to 77%. (The
early closes were also a tell, and a fault in the cover.)

**Frozen flows.** The claim that a stuck tunnel always has spare room was wrong under a backlog. With a censor that drops every flow after 20 KB,
most room lies in records that never arrive, so a resent frame was usually lost again, at 5 s a try, and a lab test failed about one run in three.
One run of that lab for each step, with two clients:

| | A one-byte stream, p50; worst p99 | 100 KB download | The same, if the censor resets |
|---|---|---|---|
| Copies in spare room only | 2.9 and 7.6 s; 18.6 s | 39 s | 18 s |
| Overtaken frames count as lost; nothing new past the horizon | 0.9 and 1.8 s; 4.7 s | 48 s | 10 s |
| The scheduler knows the horizon too | 0.6 and 0.8 s; 2.5 s | 10 s | 5 s |

The second step alone made the download no faster, since the scheduler still chose the visits with the largest records. The third started 44 flows
a second under resets, so such flows are now 160 ms apart, which made the two downloads 19 and 11 s.

**One ack for a flow assumes that the client read all of it.** In 19 of 15,800 simulated runs a stream stopped for good, with a hole of two
tickets' length. The client had been given the decoy's tickets where the relay had put frames, and then the relay's later records, whose ack freed
the lost bytes. The first record now says that it is the first.

**Credit.** A window that grows with use cannot be taken back, so a browser's idle connections would each keep megabytes of a
relay's budget. Instead the sender announces how much it has, and credit beyond a small window covers only that. The announcement
turned out to be just what the scheduler needed as well.

**Filler** was first planned as an AEAD record under the filler key. Two successors might then seal different contents at one
offset, and reuse a nonce. Filler hides nothing, so it became a keyed stream with no nonce at all. The first rule for a half-sent
record accepted a change to any of the first four body bytes; a test that flips every byte found it.

**Moving streams.** A stream of which any frame went to a dead relay cannot be replayed, since the relay may have delivered it.
Only a stream that was never put into a record moves to the next tunnel.

**Giving up.** At first any sign of trouble ended a tunnel after 5 s, if another relay was in reach. On separate machines, one tap
that was dark for 9 s then cost streams whose relay lived, which P2 forbids. Now failed flows only turn new streams away. The tunnel
is given up after 45 s of silence, or when its relay has restarted, and its probes take each decoy's route in turn.

**Turns.** A long stream's turn was one record. Where only requests and HTTP/2's small frames lead upward, a new stream then waited 69 s for its first 24 bytes.
Its frames have the shortest header, so it alone fitted the records with room for one byte, and spent its turns on them. With turns of 512 bytes a user of `files` and `feed` still had a stream
stand for 60 s, since the turn that short streams leave to all long ones was one record too. Both now last for 128 bytes.

Fair turns were not enough. Users with no decoy for uploads failed the promise check in two more ways.

| User's decoys | What happened | Rule now | Effect |
|---|---|---|---|
| `news`, `files` | After a crash, new streams waited up to 9 s behind other streams' first kilobytes, on a full link. | Streams with at most 128 bytes waiting go first, and no heavy visit probes the old relay for 3 s. | A new stream's p99 on that seed: 4.05 s, then 1.19 and 1.32 s |
| `files` | A few hundred bytes a second went upward, less than the programs wrote. The client took every new stream, until a round of turns lasted over a minute. | While a stream has waited 10 s for its turn, new ones wait, and are refused after 10 s more. | The longest wait in five modelled minutes: 36 to 131 s, then 19 to 45 s. Up to 70% of new streams are refused. |

A limit of 6 s gave 14 to 39 s, which was too little gain for the risk of refusing streams in a mere outage.

**The lab did not bear the model out.** With both rules (`46065c9`), `loss-1` 267174 still had 13 silent cuts, and `busy-profiles` 19 lost streams and 5 silent cuts.
The model had no ungated decoys. In the lab the client kept trying those for uploads, and each trial took up to 83 KB of the streams' bytes as early data.
All of it was lost, and sending it again filled the little room that `files` has. Early data now goes only to a decoy that has worked (`0b1cb13`).
Then `loss-1` 783339 and 267174 and `busy-profiles` 267174 met every bar. They refused 3 to 4% of their streams, for whatever cause.
Whether the 10 s rule is still needed was not measured.
