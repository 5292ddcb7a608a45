# The final check of 0.5.0

Subject: Testing

Unless a line says otherwise, all of this ran at fecb33f6. The product has changed twice since: Windows holds a reset back for longer, and `decoy record` checks one more opt-out.

## The promises

Seed 814207 ran first, at 5c2af94f, with 24 cores to itself. The other two shared those 24, beside the simulator, so their times say less. Each exited with 1.

| | 814207 | 260553 | 947118 |
|---|---|---|---|
| Handoffs; streams | 116,851; 273,032 | 111,302; 268,050 | 105,001; 272,393 |
| `leak`; other cases of P1 | 0; 0 | 0; 0 | 0; 0 |
| `corrupt`; `clean_cut`; `lost` | 0; 0; 0 | 0; 0; 0 | 0; 0; 1 |
| `long_wait`; `silent_cut` | 28; 1 | 37; 5 | 19; 0 |
| `died_without_cause`; `unanswered` | 0; 0 | 0; 1 | 0; 0 |
| `harmed`; `broken_fallback` | 4; 2 | 1; 1 | 0; 0 |
| At a fence: ordinary flows; refused ones | 152; 594 | 112; 447 | 135; 533 |
| Packets that no decoy sends | 0 | 1 | 0 |
| Streams refused | 2,074 | 2,623 | 6,647 |
| Leaks on routes that were taken off the taps on purpose | 705 | 680 | 714 |
| Flows that skip an IP ID in `taps`; `loss-1` (goal: as few as ordinary ones) | 2.1%; 1.2% | 3.7%; 15.1% | 1.8%; 13.0% |
| Fallbacks there while the taps are sound (goal: 2%) | 1.6%; 0.8% | 4.4%; 3.7% | 4.3%; 4.5% |
| Slowest error after a relay loses power (goal: 5 s) | 6.8 s | 4.6 s | 5.1 s |
| After a lone crash: flows with no successor, odd headers or an odd close | 0 | 0 | 0 |
| ... whose client timed out first; that were aborted (goals: 1%; 2%) | 0.0%; 0.0% | 0.1%; 0.0% | 1.9%; 0.0% |
| ... a new stream, at p99 (goal: 2 s) | 1.5 s | 3.6 s | 2.2 s |

These cases of 814207 were traced.

| Case | Cause |
|---|---|
| `long_wait`, `silent_cut` | Slow transfers, mostly of the user with one decoy (bug 314); 18 were read |
| Three `harmed` | Their packets were lost while a tap was wiped or catching up (bug 33) |
| The fourth | One packet lost with no tap at fault. A tap of that lab counted 82 drops at its card, at unknown times |
| `broken_fallback` | The gate was wiped just before the claim (bugs 13 and 14) |
| 2,046 streams refused | One user, whose only working decoy was `photos`, had been told `no room` |

Of the other two seeds, only these were read. None has a test yet.

- The `lost` stream was opened 0.13 s after a relay began to lose power, and got an error. Its destination saw no connection, probably because the handshake's last ACK was lost, so the judge could not tie it to that relay.
- The `unanswered` flow's gate was wiped, and while its route kept moving it drew no reset for 15 s.
- One flow's window did not fit the decoy's at its handoff.
- The five `silent_cut` were destinations behind slow downloads, as in bug 314.
- Ten times as many flows skipped an IP ID on a lossy backplane as in 814207. The guess is that starved nodes repair a loss too late. That was not tested.

## The independent record

The scripts of the [third record](third-fault-record-of-050.md) ran again from seed 438102, without the upgrade: 12 runs, 5,243 streams, 11,815 handoffs and 397 faults.
They found no wrong byte, no stream lost without a crash, no decoy heard and no leak from the whole device, and caught the flaws of a control run. Fences cost 138 ordinary and 316 tagged flows some packets.
Handoffs went on 2.1 to 2.3 s after three lone outages of a tap, but 6 and 8 s after two. [Bug 820](../../docs/known-issues.md) did not recur, but is still open.

A reviewer (a model) found a hole in the record's rule for when a wait begins. With that closed, the streams were judged again, and none failed.
It found two of the project's judges looser, each for a stated reason: `unwatched` allows a tap whose lease has lapsed, and the simulator [sees a refusal when the client does](../decisions/seats.md).
It also found that lab tests ignored flows held at a fence. They now count.

## The simulator

| Campaign | Handoffs | Flawed flows |
|---|---|---|
| Lone faults | 176,506 | 1 |
| Overlapping | 221,409 | 12 |
| 13 kinds, lone | 486,044 | 0 |
| 13 kinds, overlapping | 177,093 | 3 |
| Leases, and drifting clocks | 246,782 | 18 |

Refused flows got no page 16 times under `held-watch`, and five times otherwise. Three clients waited after a successor's abort.
With drifting clocks, four packets came sooner than the decoy's could, one reset answered no segment, and plain flows had six odd headers. None was traced.

Two are violations, and have no bug number yet: a refused flow got no page in 3719000202, and a tap dropped an untagged packet in 3719000651.
Nor have three of an earlier campaign with `--leases --drift 0.0002`, near 5c2af94f: a segment drew no reset in 741762, and flows were reset with no cause in 741840 and 742057.

## The classifier

| | All | `app` | `feed` | `files` | `news` | `photos` |
|---|---|---|---|---|---|---|
| Accuracy, % | **68.0** | 67.9 | 61.1 | 60.9 | 71.2 | 69.4 |
| Flows for each recording | 3.8 | 7.3 | 3.7 | 0.7 | 5.5 | 1.7 |

The [run before](../decisions/classifier.md#with-pools) gave 72.7%, on another machine and seed, at 4.7 flows for each recording. So the two do not show what the refitted scheduler gained.
The strongest features were `clock_lag_early` on `photos` (68% alone), `echo_prompt` on `files` and `data_after_bare_ack` on `news` (60% each). A small lab ran beside the capture for half a minute.

The probes found no difference by their test. But on a path that reorders, 54% of 1,057 ordinary flows showed reordering, and 48% of 435 refracted ones.

## Pages on a shard

[performance.md](../../docs/results.md#pages-for-each-relay-core) has the last three pairs. These three ran at fe2da47b, before the rig's links were spread. Each cell has the pages carried a second, the median against direct, and the wire.

| Seed | 0.4.0, 20 offered | 0.4.0, 25 offered | This one, 30 offered | This one, 36 offered |
|---|---|---|---|---|
| 398458 | **20.9**; 1.96x; 1.96 | **25.0**; 1.94x; 1.96 | **28.8**; 1.74x; 1.96 | 32.3; 2.25x; 2.13 |
| 190660 | 19.8; 2.05x; 1.90 | 25.8; 2.10x; 1.94 | **29.8**; 1.71x; 1.91 | **35.1**; 1.89x; 1.91 |
| 611110 | **20.9**; 1.85x; 1.86 | 24.0; 2.13x; 1.99 | **28.4**; 1.80x; 1.90 | 30.6; 2.66x; 2.08, and one failed |

With the spread links, `unknown_distance` fell from about 700 flows to 1 and the wire stayed under 1.9. But at 36 offered the median was worse, 2.3 to 3.8 times the direct one, with the shard 94 to 95% busy.
The seeds differ, and that was not traced. So the guess that those refusals were what ended the climb was wrong: the shard is full.
