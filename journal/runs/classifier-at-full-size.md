# The classifier at full size, with Chromium

Subject: The classifier

**The default persona scored 73.3%** (95% interval 72.6 to 74.1), although its two sites of files had counts. That misses P5's 52%, and the aim of 65%.
The run had the full number of flows, and its controls passed. **It is not a valid run by the benchmark's own rule:** the links delivered over 3% of frames late, where 1% may be.

It is the only run of this size with Chromium. None was made without counts.

## Method

Commit 56bed9f2, with the plain relay and not the guided build, on a 32-core AMD EPYC VM that ran nothing else, with Linux 6.18 and Chromium 156. It had 24 clients, and a seed drawn by lot.

```sh
REFRACT_GUIDED= ./run bench classifier --seed 539818 --counts 100000 --seconds 1540 --flows-per-recording 3.266
```

That command does the same work, but the run took it in three steps, to fit the time for which the machine was lent:

| Step | Minutes |
|---|---|
| `in_service.learn` with 2,880 recordings for each decoy, and then `counts.copies` | 13.5 |
| `--profiles COUNTED --seconds 1540 --only record` | 23.5 |
| `--only score` | 7 |

The capture ended by itself, with enough flows. The default is 3,136 recordings for each decoy. It was cut by 8% for fear that a capture cut short would have too few flows for each recording.
That guess was wrong, since there were 4.4 and 3 are needed. Fewer recordings should, if anything, raise the score.

## The score

The classifier chose the average of its four models, on 3,214 features.

| | Accuracy | 95% interval | Test flows | Flows for each recording | [A smaller run](../decisions/chromium-tells.md#the-whole-product) with counts |
|---|---|---|---|---|---|
| **All** | **73.3%** | 72.6 to 74.1 | 12,962 | 4.4 | 68.2% |
| `app` | 74.8% | 73.3 to 76.2 | 3,462 | 5.0 | 68% |
| `feed` | 66.8% | 64.7 to 68.9 | 1,908 | 5.3 | 66% |
| `files` | 64.6% | 61.7 to 67.3 | 1,104 | 1.1 | 56% |
| `news` | 76.6% | 75.3 to 77.8 | 4,170 | 9.5 | 72% |
| `photos` | 74.9% | 73.1 to 76.6 | 2,318 | 1.4 | 68% |
| Split routes | 73.3% | 72.4 to 74.2 | 9,942 | | |
| Symmetric routes | 73.4% | 71.8 to 75.0 | 3,020 | | |
| IPv4 | 74.2% | 73.3 to 75.1 | 9,224 | | |
| IPv6 | 71.2% | 69.8 to 72.7 | 3,738 | | |

The intervals take flows as independent. They leave out what another seed or machine would change.

- At 0.1% false alarms it caught 7.8% of refracted flows.
- Two of one user's flows together scored 81.4%, five 91.9%, ten 97.1% and twenty 99.4%. The starts and decoys of all of a user's flows in half a minute scored 96.9%.
- The five classifiers like those of published systems scored 52.1 to 57.0%, on 42,288 flows.
- The median page took 4.05 s.

The smaller run had 3,600 test flows, an earlier commit, another seed and 2.9 flows for each recording. So the five points between them may come of size, of late frames, of more use of each recording or of the product. Nothing here tells these apart.

## Controls and conditions

| Check | Result | Needed | |
|---|---|---|---|
| Training flows; test flows; those of the rarest decoy | 25,370; 12,962; 1,104 | 20,000; 10,000; 1,000 | Met |
| Ordinary against ordinary | 51.8% (50.1 to 53.6) | 47.3 to 52.7 | Met |
| Planted flaws: TTL; IP ID; missing ticket; 1 ms of delay; cover off | 99.8; 85.5; 99.7; 98.4; 99.7% | 75 each | Met |
| Hosts' cores busy | 50.5% | 60 at most | Met |
| Flows for each of 14,332 recordings | 4.4 | 3 at least | Met |
| Frames over 0.5 ms late: the internet; the backplane | 3.3%; 3.5% | 1 at most | **Missed** |

The hypervisor withheld 4.6% of the cores' time during the recording step, by `/proc/stat`. That is the likely cause of the late frames.
They could move the score either way. Late frames on the internet blur both classes, but only refracted flows cross the backplane.

## The strongest features

No feature scored over 61% alone. Times are in ms, and each pair is of medians.

| Decoy | Feature | Alone | Ordinary | Refracted |
|---|---|---|---|---|
| `photos` | The server's window at byte 128,000, `window_at_byte` | 60.8% | 198 | 200 |
| `photos` | The spread of the server's prompt ACKs, `ack_prompt[std]` | 59.5% | 0.279 | 0.306 |
| `feed` | From the server's bare ACK to its data, `data_after_bare_ack[p25]` | 58.7% | 0.41 | 0.81 |
| `app` | The same | 58.6% | 0.103 | 0.063 |
| `news` | The client's segments that one early ACK covers, `segments_per_ack[2]` | 58.4% | 2 | 1 |
| `app` | From the client's first bare ACK to its data, `data_after_bare_ack[0]` | 58.3% | 0.77 | 15.7 |
| `app` | The server's short gaps between records, `record_gap[p25]` | 58.0% | 0.116 | 0.088 |
| `feed` | From the client's first bare ACK to its data | 57.8% | 0.15 | 0.37 |
| `files` | The share of the server's gaps between data packets in the bin below 0.1 ms, `data_gap_below[0.1]` | 57.6% | 0.052 | 0.047 |

- **Repetition no longer leads.** It had scored 76% alone on `news` in a small run [without counts](../decisions/present-load.md#what-carries-the-rest). Here no feature of repetition is among the 14 strongest of `news`, at 9.5 flows for each recording. The strongest one, on `feed`, scored 55.5%.
- **The server's timing and TCP lead.** They are 21 of the first 25 features, which are five for each decoy. Three are the client's timing, and one is the order of packets.
- On `app` our shortest gaps are still too short.
- The wider spread on `photos` is what a late backplane would cause, so it may be the lab's.

None of these was traced. The tables were not kept.

## Plain flows

The few flows that the real decoy answered scored 55.9% (51.5 to 60.3), on 488 test flows. On `untapped` and `one-way` routes they scored 47.2% and 53.7%.
The 34 on split routes scored 97.1% (85.1 to 99.5), and the 34 on symmetric ones 76.5% (60.0 to 87.6). So a flow that falls back on a tapped route may be easy to tell. That is not traced, and these flows are few.
