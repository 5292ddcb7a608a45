# A new tunnel after a crash

Subject: Faults and overload

**Problem.** New streams must work within 2 s of a relay's death, at the 99th percentile. Traces of the lab's clients showed the time going to
the first sign of the death (0.05 to 0.3 s), a greeting from another relay (three round trips), and then two exchanges through the new tunnel.
A client whose route takes over `app` does these on its first flow. One in five has no such route, and needs new flows for each exchange.

The figures are from the client's core in virtual time, with the lab's profiles, links and streams, and 200 clients that all lack `app`.
[docs/design/promises.md](../../docs/results.md#the-promise-check) has the lab's.

| Change, each on top of the last | p50 | p90 | Over 2 s |
|---|---|---|---|
| Probe and seek at the first doubt, and blame no decoy for a dead relay's flows | 1.21 s | 2.02 s | 11% |
| Count on no flow to a decoy that has only ever failed; probe with the lightest visits once another tunnel works | 1.23 s | 1.91 s | 7% |
| Instead of the next: take the user to be waiting throughout the first second | 1.23 s | 1.91 s | 7.5% |
| A fifth of the thrift for the first 1.4 s of a tunnel that replaces another | 1.18 s | 1.72 s | 4% |

Four percent of one client in five is 0.8%. Most of those have a single working decoy, and need over a second for a new stream with no crash at all.

## Second round

The lab's p99 was still 1.8 to 2.2 s. The stand-in had flattered the client: it sent a dead relay's flows to another relay, and real taps
send them to none. So the rule that gave a tunnel up after 12 s of such flows had never fired, and is gone.
A dead relay's streams are reset after 45 s. Resetting them after 17 s, if six probes had failed while another relay was heard, was tried: it lost
streams of a living relay when two gates were dark for that long.

With the stand-in put right: 480 crashes at 60 clients that lack `app`, with each kept change left out in turn. Sixteen of the waits over 2 s
are those of two clients that have only `feed`, and no variant moves them.

| | p50 | p90 | Over 1.6 s | Over 2 s |
|---|---|---|---|---|
| All the changes | 1.08 s | 1.54 s | 8.3% | 4.0% |
| Without new streams in early frames during a tunnel's first 1.4 s | 1.14 s | 1.65 s | 12.5% | 4.8% |
| Without light visits for every probe | 1.10 s | 1.62 s | 10.6% | 5.4% |
| Without seeking a tunnel before a stream waits for it | 1.11 s | 1.56 s | 9.0% | 4.0% |
| Without pardon for every decoy whose flow was bound to the dead relay | 1.06 s | 1.54 s | 9.0% | 4.2% |
| Without distrust of the relay's last words, which a crowded link delivers after its successors' first | 1.09 s | 1.52 s | 8.5% | 4.0% |

The last three are within noise here, and each closes a case in which the client did nothing, or the wrong thing, for a round trip or more.

| Tried and dropped | Over 1.6 s | Over 2 s |
|---|---|---|
| Forecast the load of successors' and other tunnels' flows on the link (it is in the rows above, and this row is without it) | 9.0% | 4.0% |
| Also price the delay that a visit adds to the link's queue | 8.5% | 4.8% |
| At most six undecided flows to a decoy | 9.6% | 4.6% |
| A second try at a tunnel after two round trips, not four | 10.0% | 3.3% |
| A light visit for that second try | 7.1% | 4.0% |
| A twelfth of the thrift, not a fifth | 8.8% | 4.2% |

## Third round

In the lab 29 of 704 users still waited over 2 s, all but one at two clients: one with only `feed`, and one with `files` and `feed`. A program that
awaits the proxy's answer needs two upward records in turn, and those visits have about one a second. So for 1.4 s after a crash the proxy answers
at once, as it always did on web ports.

| 144 crashes (model), at clients with only | p50 before; after | Over 2 s before; after |
|---|---|---|
| `files` and `feed` | 1.62 s; 1.23 s | 22%; 3.5% |
| `files` and `photos` | 1.23 s; 0.88 s | 4.9%; 0.7% |
| `photos` and `feed` | 1.10 s; 0.76 s | 1.4%; 0 |
| `feed` | 2.56 s after | 91% after |

The last cannot meet the target: a `feed` visit has no upward room until 2 s after its first request. One client in 780 is such on mixed routes, so
one run of 17 clients in 45 misses the p99. Frames spelled in the first request's headers, as the offer is, might cure it, with a few dozen bytes a flow.

**A bug that this work brought.** A decoy was never blamed while its tunnel was in doubt. When an idle user's listening decoy left the taps, each of its
flows raised a doubt, each doubt made a new tunnel, and another decoy's probe cleared it: 61 tunnels in five minutes. Such false alarms now rest the decoy.

**Not built.** Flows could join a tunnel before its greeting, if all taps chose the same relay for it. That would save two round trips, but the
slow cases wait for a visit's second request, not for handshakes.

**Wrong guess.** That a client with only `photos` was merely slow. It never got an answer: each flow brought a ticket through the tunnel, and
tickets went ahead of users' bytes and filled the few hundred bytes that such a visit has.
