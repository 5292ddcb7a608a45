# Tells that need no classifier

Subject: Looking like the decoy

## A visit that hung

With one profile, 8 of 1,748 flows stood still for a minute. The guess was a deadlock between the two sides' scripts. Playing 20,000 draws against a relay found none. Against
a real HTTP/2 server 156 waited, one in 128, which is one of the profile's 121 recordings: libcurl had hung on a busy machine until nginx's timer closed, 75 s later, and every draw with
that ending did the same. The relay then cut it short at its own fixed 60 s.

A browser ends most connections that way, so such endings cannot simply be refused. They are left out only where under one visitor in 20 has them. Two real deadlocks were found by
drawing causes at random, and no lab profile had either: a reception that waits for a request which waits for it, and a plain visit that waits for more than its decoy owes.

## Timers and odd records

| Probe | Relay before | Real server |
|---|---|---|
| The client's close is withheld | A close at 60 s | nginx 75 s, with GOAWAY on HTTP/2; Apache 5 s; Caddy open at 85 s |
| One ChangeCipherSpec after the handshake | An alert | The same, but Caddy ignores 16 in a row |

No ordinary visit shows these, so captures cannot teach them. A table by server program would be wrong for any site that has changed a setting. So `profile probe` asks the server.
Afterwards, in 45 s of probing, all 536 ordinary and 456 refracted flows that were left silent got the same records and the same close, within 5 s of each other, for each decoy.

The probe for odd records first found no refracted flow at `app`. Caddy asks for a second hello, which the censor's middlebox took for the first request, so it cut clients off before their offers.

## Rough paths

A relay's packets never cross the path between the taps and the decoy. With 0.3% loss and 1% reordering there, over half of the ordinary flows showed a hole at the censor, and no refracted one.

| Source of the rates | Why or why not |
|---|---|
| The profile's captures | They are of another path, and of another day |
| Retransmissions in any flow | The censor can cause those, and so mark refracted flows |
| Holes in the decoy's handshake flight, counted by the relay (0.2.0) | Only the decoy's side can make one, but there are too few |
| Holes in any flow, counted by the gate (kept) | The same, and they are the very flows that a censor compares with |

A handshake offers about one segment that could show a hole, so a relay needed some thousands for a decoy.

| Flows of 100 segments or more that showed | Ordinary | Refracted, from a cold start | Ordinary | Refracted, after two minutes |
|---|---|---|---|---|
| Reordering | 55% | 49% | 55% | 45% |
| Loss | 18% | 22% | 24% | 32% |
| Flows | 814 | 1,002 | 438 | 463 |

The first run differed by the benchmark's test, and the second did not, but it was also half as large. A third, with 1,977 flows, differed again: 52% against 34% showed reordering. The rates rested on a few dozen events.

An ordinary download offers hundreds of segments. So the gate counts, in XDP, and the rates ride in six bytes of the WatchReply that were unused. The probe's two minutes of warming up became 20 s.

| Counted by the gate, one run of 240 s | `app` | `files` | `news` |
|---|---|---|---|
| Flows, ordinary; refracted | 740; 851 | 1,014; 109 | 1,062; 1,908 |
| Showed reordering | 44.7%; 44.8% | 56.2%; 56.0% | 56.9%; 53.7% |
| Showed loss | 23.4%; 21.3% | 17.5%; 13.8% | 16.3%; 17.8% |

Two runs of the benchmark then found no difference in reordering: 52% against 46%, and 52% against 52%. The final one, with seed 38417, did: 51% against 40%.
The guess was the mix of decoys, since the client picks `app` often and its bursts are short. That was wrong. Split by decoy, the same seed gave 53% against 43% on `news` and 43% against 37% on `app`, with equal loss.

It has not been traced. A late shard sent a held packet in its old order, but mending that (cba7160) left the same seed at 50% against 40%. Refracted flows begin when their user's link is full, which may space their segments too widely to swap. The relay also holds a packet for 0.5 to 1.5 times the mean that the gate measured, where the lab's path always holds it for 1 ms. Neither has been tried.
