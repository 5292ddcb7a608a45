# Starting flows on a busy link

Subject: Cover

## The problem

A page starts several flows at once, and they queue behind each other on the user's link. Ordinary visits start at any time, and mostly find it idle. Real libcurl, started at our client's times, scores 56%,
and 62% on `photos`, so no better script or relay can reach 52% alone.

## The rule

With `--most-busy SHARE`, no flow starts while those under way will fill more than that share of the link's next 560 ms, in either direction. No start waits over 2 s, and a tunnel in doubt does not wait.

An earlier prototype looked only at the forecast, which forgets what has been written. Its `photos` flows still met a queue. So the rule also counts each flow's bytes that the server has not yet answered.
`SIOCOUTQ` would be more exact, but Windows tells that only by changing the socket's buffer, which would show on the wire.

## Cost

The pages model, 360 pages of 60 users, one seed, on the lab's profiles of 120 visits.

| `--most-busy` | Median page | 90th percentile | Wire bytes for each useful one |
|---|---|---|---|
| Off | 3.14 s | 6.56 s | 2.32 |
| 1 | 3.13 | 7.27 | 2.29 |
| 0.6 | 3.27 | 7.41 | 2.24 |
| 0.3 | 3.37 | 8.88 | 2.21 |
| 0.1 | 4.28 | 11.52 | 2.10 |
| 0.05 | 5.07 | 13.17 | 2.02 |

**It is off by default.** Even at 1 the slow pages take 11% longer, and the default may cost 5% at most.

## Gain

`./run bench classifier --clients 10 --routes split --seconds 420`, with three `--turn`s, at 2.8 flows for each of 1,597 recordings. Each arm has about 1,800 flows, cross-validated, and is good to 2.3 points.
The whole lab had three cores, so the relays' lateness is the strongest feature in every arm.

| `--most-busy` | All features | `photos` | The client's clock lag alone | `photos` | Median page |
|---|---|---|---|---|---|
| Off | 71.8% | 82 | 56.4% | 72 | 3.2 s |
| 0.3 | 68.2 | 67 | 51.0 | 54 | 4.1 |
| 0.1 | 69.4 | 66 | 52.3 | 55 | 4.8 |

The queue no longer shows at 0.3, and 0.1 gains nothing more. Nearly all of the gain is on `photos`.

## Uploads alone, by default

A known tell should need no option. Four rules were tried at a share of 0.3.

| Rule | Result |
|---|---|
| Every start waits for the uplink | `photos` fell from 80 to 62%, but calls were late, and an upload of 5 MB took 11.1 s in place of 6.2 |
| Only a start of an upload waits | A bundle came late, as the held choice kept all others back. Uploads stayed slow after refusals |
| The scheduler then chooses again, as if nothing waited upward | Still slow after refusals: 27 flows in 20 s, against 119. A visit counted as an upload by its time on the link. The likely cause is that a spared link seems slower |
| **The same, where a mean visit has room for 150 KB upward** | The client's tests pass unchanged |

| `--clients 14 --routes split --seconds 260 --seed 204881`, two turns, 12 cores of a busy machine | All features | `photos` | Median page |
|---|---|---|---|
| Off, 2,470 flows | 70.5% | 75 | 3.6 s |
| On, 2,352 flows | 68.9 | 60 | 3.6 |

The two overall scores lie within each other's 95% intervals. In the pages model, pages are unchanged. 16 uploads of 5 MB took 8.2 s in place of 6.2 at the median, and 13.5 in place of 9.8 at the 90th percentile, for 7% fewer bytes.

## Winning the rate back

Two designs were tried in the pages model, with 24 uploads of 10 MB. The last column is how often an upload's first three flights met a queue of over 5 ms, which stands for the tell.

| | Mbit/s | Met a queue |
|---|---|---|
| The rule as it is | 4.6 | 10% |
| A share of 0.6; of 1 | 5.3; 6.0 | 16%; 21% |
| Count only the last 100 KB of what is unanswered; 50 KB; none of it | 4.7; 5.0; 5.4 | 17%; 27%; 40% |
| No rule | 7.1 | 42% |

Neither is kept. A visit spends its first round trips on its handshake and slow start, so only another that overlaps it can fill the link, and that one then meets its queue.
A share of 1 wins back over half of the rate for a third of the tell, but the classifier has not scored it.

### Three more designs

These are in [a patch](../prototypes/upload-overlap.patch), with 24 uploads a cell. Here a flight counts if it met over 5 ms of another flow's bytes, so the shares do not compare with those above.

| 10 MB. Mbit/s; share of the first three flights that met a queue | Uplink of 10 Mbit/s | Of 50 |
|---|---|---|
| The rule as it is | 4.3; 24% | 6.9; 1% |
| No rule | 6.4; 56% | 11.8; 15% |
| An oracle gives the link's true rate | 4.6; 25% | 11.0; 9% |
| Start two visits together; three | 5.7; 43%. 5.8; 40% | |
| Start one when the link is forecast to be empty for its first flights | 4.8; 27% | |

| 20 MB, with SYNs in the queue | Uplink of 10 Mbit/s | Of 50 |
|---|---|---|
| The rule as it is | 4.4; 20% | 7.0; 2% |
| The share grows while SYNs meet no queue | 4.9; 30% | 10.1; 9% |
| The same, after twelve such SYNs | 4.5; 21% | 7.8; 3% |

**There are two causes.** On an ordinary uplink, rate and tell are one thing: a visit pauses between its uploads, so only overlapping visits fill the link, and every design lies near one line.
On a fast uplink the rule is too strict, because the meter sees only what the rule lets through. But a SYN is the flight that meets the least queue, so feedback from it either raises the tell on ordinary links or is too slow to gain much.
None is kept, since none could be scored by the classifier.
