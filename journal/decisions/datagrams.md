# Datagrams and calls

Subject: The client and the tunnel

The tunnel carried only streams, so calls had to fall back on TCP, where one stalled flow holds up all that follows. The target was that at 50 datagrams a second each way,
95% arrive under 150 ms later than direct. [tunnel.md](../../docs/reference/tunnel.md#datagrams) has the protocol.

## The protocol, decided by argument

| Question | Chosen | Why not the other |
|---|---|---|
| What is an association? | A stream to a destination that cannot be dialled | Control messages would need their own opening, refusal, limits, failover and end. A stream has them all, and a relay of 0.4.0 refuses port 0, so no version is negotiated. |
| Whole datagrams, or pieces? | Pieces | The lab's `app` has requests of 1,000 bytes at the median, so over half of them could take no datagram of 1,200. |
| Acknowledge them? | No: one copy on another flow | A repeat after a round trip is too late, and spare room is free. |
| When is one late? | After 400 ms in a run, else 3 s | A lone query must wait for a new flow, which takes three round trips. |
| Always ahead of streams? | Only in half of a record while they overflow | A flood would stop every stream, and the tokens on the control stream. |
| How is QUIC known? | By its first packet's header, version and size | TURN uses port 443 too. |

## Buying room

`CallPlanner` runs the call's rate through the forecast of room, and starts a visit if that saves enough waiting for its bytes. All rows are `./run bench calls`, run once, on two cores
shared with a compiler at the lowest priority. Shares are of datagrams under 150 ms later than direct, up and then down. Rows 1 and 2 have seed 11 and four users.

| | Calls of | 100 bytes | GB/h; flows/s | 1,200 bytes | GB/h; flows/s |
|---|---|---|---|---|---|
| 1. Any decoy, by saving for its bytes; thrift 0.015 | 20 s | 97.2%, 98.4% | 1.5; 4.5 | 85.3%, 96.4% | 3.7; 4.5 |
| 2. Only the decoy whose room is most even; thrift 0.008 | 25 s | 97.9%, 99.1% | 1.7; 2.8 | 93.5%, 96.9% | 3.1; 4.9 |
| 3. That, with thrift 0.015, the highest recent rate for the mean, and starts 40 ms apart for 80. New seed 48211, eight users. | 60 s | 99.4%, 99.5% | 1.5; 2.5 | 97.7%, 98.9% | 2.8; 4.4 |
| 3, with `--get-only --routes mixed`. Seed 7305, four users. | 30 s | 97.8%, 99.3% | 1.2; 2.4 | **81.8%**, 97.4% | 3.0; 6.2 |

The wrong guess was that large datagrams lacked room. More headroom (2.5) or less thrift (0.004) made row 1 worse: 56% and 57% upward against 67%, in three labs that overloaded the same two cores.
They bought more `photos`. Its room is filled all at once and then, it seems, queues on an uplink of 5 to 8 Mbit/s. Without it, next to nothing was late after the first two seconds.

Most of row 3's gain is the longer call. Its changes were not timed alone; together they took a call's late datagrams of 1,200 bytes in those two seconds from about 80 to 59, on other links.

## Open

- With only GET, 1,200 bytes upward miss the target. The start takes three seconds, and there are lapses of one to five. Those were not traced.
- Datagrams are not acknowledged, so they teach the tunnel no horizon. A call under a censor who freezes flows was not measured, nor one beside a download.
- No classifier has been run on a call's flows, and no real WebRTC program has made a call.

## Two real browsers

`./run bench calls --browsers voice --clients 4 --seconds 20` has a Chromium in whole-device mode call one at the origin, and matches each SRTP packet in captures at both ends.
In one run 99.4% of the packets each way were under 150 ms later than the direct median, and 98.1% for the worst user. The median was 14 ms later, and 0.2 to 0.3% were lost, as on the direct path.

## Just in time

On the ten surveyed sites a call took 22 flows a second and 1,250 MB an hour, for room of six times its bytes. That was taken for the price of short visits, and long connections were to be the cure. **It was a wrong rule.**
Past the last room of the flows under way, any forecast shows waiting, and any new visit shortens that. So one was started at every turn, 40 ms apart.

| In the model, 60 s: MB an hour; on time upward | Ten sites | Five decoys |
|---|---|---|
| Before | 1,222; 99.1% | 1,655; 99.9% |
| A thrift of 0.3, for 0.015 | 1,022; 99.2% | 531; 92.1% |
| Only waits of over 100 ms count | 1,187; 99.2% | 881; 99.8% |
| Starts 100 ms apart | 535; 98.9% | 1,596; 99.9% |
| Start one only if a datagram would have waited 100 ms by the time that it brings room | 340; 98.7% | 852; 99.4% |
| The same with 80 ms | 404; 98.9% | 913; 99.8% |
| **With 60 ms**, in a run where 80 ms gave 409; 99.2% | 481; 99.3% | Not run |

Most of the rest is a call's first half second. Taking 12 datagrams in 400 ms for a call gained 0.5 points in the model, and nothing that could be seen upward in the lab.

| In the lab, three users or two, both ways | MB an hour | On time |
|---|---|---|
| 80 ms, lasting sites | 412 to 424 | 98.6% |
| The same, beside two Chromiums on the three cores | 426 | 98.4% |
| 80 ms, ten sites, beside a model | 397 to 405 | 97.9 to 98.6% |
| 60 ms, lasting sites | 487 to 503 | 99.2% |
| The same, beside a survey | 505 to 513 | 98.6 to 98.8% |
| 60 ms, ten sites | 494 to 503 | 99.4 to 99.5% |

In the runs beside other work, where it was looked at, all users lost the same second. The target was 400 MB with 99%. Being on time was put first, so 60 ms was chosen.
No long connection of the bed helps: by `dashboard` alone a call costs 1,440 MB an hour with 73% on time upward, and by `radio` 2,480 with 27%.
