# The tunnel's thresholds and corner cases

Subject: The client and the tunnel

[tunnel.md](../../docs/reference/tunnel.md) has the protocol. These are the smaller rules and their reasons, as of 0.5.0.

## Keys and records

A shard refuses the last 100,000 or more public-key tags that it was offered. A client ignores a greeting on a token's flow, since a tap could have made it.
A tap could also greet a public-key flow, though not with a key that works. So the client drops its old tunnel only once a record has opened in the new one.

A cookie under 150 bytes holds no frames. Its length and alphabet are the same with frames and without. If the flow stays plain, its early frames are sent again.

An end that has missed the other's first record takes no frames from that flow. That happens if a route leaves the taps just as the decoy sends
tickets as long as the relay's records.

A record that ends in filler's mark and whose other bytes are a dead relay's is accepted and ignored; filler that was altered is not. With fewer than 8 bytes unsent, a successor aborts.

When two relays are asked for a stream, the first to confirm gets it, and the other's connection is reset. A refusal stands once no other relay could still confirm.

## Delivery

A record is filled at the last moment, in this order: acknowledgements, other control frames, datagrams, users' streams with at most
128 bytes waiting, those with at most 6 KiB, lost data, the rest in turns of at least 128 bytes. When two records in a row have had less than that for lost data and the rest, those go ahead of the short
streams until they have had it. Short streams that have waited 10 s take turns with the rest.

A turn is the rest of a record. For a stream that has waited over 2 s it is only an equal share of what 2 s carry, so that a round stays short however many wait.
If one still waits 10 s, the client opens no more: a new one waits, and is refused after 10 s. It has 45 s if no byte has been acknowledged for 5 s, as in an outage.

A stream that the client has [set aside](../../docs/reference/client.md#what-programs-see) gets only what the others leave. Any stream that has waited 20 s with no byte sent gets one byte out of turn, the longest silent first, so that its program sees it move.

Room that is left would be padding, so it takes copies of the oldest frames under way on other flows.

| A frame is sent again | When |
|---|---|
| As a copy | There is room to spare, and the peer's TCP has not acknowledged it. This covers frozen flows and tail loss. |
| Ahead of new data | Its flow ended without delivering it, a last ack left it out, a frame sent 600 ms later on another flow was acknowledged first, or 5 s passed with no ack. One that comes within 30 s still counts. |

Only an ack frees a byte. TCP's acknowledgement, which a censor can forge, only postpones a copy: such a frame is sent again after 5 s, behind those that TCP has not taken.

After two TCP timeouts in a row a relay takes a flow out of its tunnel for good, so that frozen flows hold no frames and no place there. If TCP recovers, the visit
plays on, and each record that has room holds the flow's own last ack, at offset 0. The client then counts on that flow no more, and starts another if it needs one.

Some censors freeze or reset every flow after 15 to 20 KB. Once three flows have broken by some offset, and none has got so far since, that
offset is the *horizon*. Records past it, and those of a stalled flow, carry only acks and a frame that asks for one, so the first that
arrives lifts the horizon. If the client's flows have had no room for that ack for 3 s, it starts a visit for it.
The client keeps a horizon for each decoy too: it plans on the room before it, and starts six such flows a second at most.
It stops counting on a flow once the relay's next record is 0.7 s and two round trips late, whatever it has still to write there.
Streams then need a decoy whose visits have room upward before the horizon, such as one for calls or uploads. Visits for pages and downloads have next to none.

## Datagrams

| Rule | How |
|---|---|
| Ahead of streams | Datagrams go first in every record. For 1 s after one was dropped for lack of room they go first in only half of it, so that a flood stops no stream. |
| One copy | In room that streams leave, on another flow |
| Never twice | The receiver remembers the last 4,096 numbers, and drops anything older. |
| Dropped when late | After 400 ms without room, if eight have followed it and its association is still sending; otherwise after 3 s. What a flow's TCP has taken cannot be recalled, and may arrive later. |
| Bounded | Each queue holds 512 datagrams or 256 KiB, and 32 may be incomplete. |

## How a stream ends

`StreamEnd` is the rule for both the program's connection and the destination's. A byte is *delivered* once its reader's TCP has acknowledged it.

| Event | What the other side gets |
|---|---|
| A FIN | Every byte, however long it stalls, and then the FIN. If it has finished sending too, the FIN waits for the receipt of what it sent. If it has not, the FIN never waits. |
| A reset, or a host that answers no probe for 3 minutes | The bytes that came before, those in either kernel too, and then a reset. Once it has taken none for 30 s, the rest is dropped and the reset sent, even if it is blocked in writing. |
| A FIN and then a reset, as a socket answers a minute after `close()` | As for a FIN, and a reset once all is delivered. If it sends anything, which can no longer be delivered, as for a reset. |
| The whole answer to an `http://` request | For the program, as for a FIN. |
| A FIN from a program that has its whole `http://` answer, and so shows no later reset | As for a FIN. Once all is delivered, a reset if it sends more or is still open after 30 s. |
| The tunnel is lost | As for a reset. If every byte and the FIN had arrived, as for a FIN and then a reset. One that has finished sending then loses nothing by stalling, but gets a reset for the FIN if what it sent is in doubt. For one that is blocked in writing, the 30 s run once the tunnel has been silent for 15 s. |
| Its own end's process stops, by any signal | A reset, unless the stream was complete both ways. |

A stream keeps its place in the tunnel until its bytes have arrived and both ends know how it ended. The client has the last word, since only it can start a flow.
If a client has given a tunnel up and still hears its relay, that relay takes it for present. So it sends the notice *left*, and starts up to two visits for that if its flows have no room.

The client asks its kernel (`sock_diag`) what a program on the same machine has read, and whether it has finished sending. Of a destination, or a program elsewhere, only its TCP tells:
it takes bytes in steps as its window reopens, and it has finished once its FIN arrives. A slow reader's steps can be minutes apart, so it has 15 minutes in place of the 30 s above.
Not so if over 32 KiB of its own wait unread with no FIN behind them: it may be blocked in writing, and only the reset would free it.

## Credit

Credit beyond a stream's own window goes only to announced bytes, and one stream gets at most half of what is left, so a stuck
stream blocks no other. Bytes that wait for credit share only half of the sender's buffer, so stuck streams leave another at least its own window.
A relay reads a destination up to 2 MiB ahead. Once a stream has been backed up for 2.5 s, that becomes two seconds of its best recent rate, and at least 512 KiB.
A tunnel has at most 256 flows. Data beyond its credit, two different ends, or an unknown frame breaks the
tunnel, and its streams end with an error.
