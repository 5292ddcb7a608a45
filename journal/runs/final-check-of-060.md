# The final check of 0.6.0

Subject: Testing

**The promise check fails on both fresh seeds, and so does the simulator's.** No byte was wrong or repeated, no cut looked clean, and no ordinary flow was harmed in a lab. Decoys were heard only where the fault model says that they can be.
The check found three faults that are now mended, and six bugs that stay open.

## The promise check

Each part ran by itself, as `./run bench promises --part PART --seed N --save FILE`, with the seed that it has in a whole check. `--sum` added them up. All 34 parts of each ran.

- **Code.** Seed 630605 ran on bb8f93c5. Of seed 910006, ten parts ran on 124f3fa2, and the rest on dff286d0, which has the two fixes that those ten led to. The relay was built without profile guidance.
- **Cores.** A lab had three to five cores of a Xeon VM with Linux 7.3, where the manual asks for six. Builds and the simulator shared them at idle priority. So the times below are worse than they need be, and do not compare with [the last check's](check-after-the-fixes.md).
- **Late links.** At p99 the worst lab's links were 8 ms late, on either seed. In `defaults` a frame was seconds late on both.
- **Profiles.** The first `overlapping` parts of 630605, and `routed`, may have used profiles that were recorded on the busy machine.

| Seed | 630605 | 910006 |
|---|---|---|
| Handoffs; streams; faults | 165,392; 413,467; 1,848 | 166,805; 413,997; 1,857 |
| `leak`; `old_epoch`; `unwatched`; other cases of P1 | 0; 0; 11; 0 | 0; 0; 0; 0 |
| `corrupt`; `clean_cut`; `lost` | 0; 0; 0 | 0; 0; 7 |
| `long_wait`; `silent_cut` | 32; 12 | 77; 11 |
| `died_without_cause`; `unanswered` | 0; 0 | 112; 0 |
| `harmed`; `broken_fallback` | 0; 2 | 0; 3 |
| Cases of UDP; of service; other violations | 0; 0; 0 | 0; 1; 0 |
| Packets that no decoy sends; flows with odd headers after a lone crash | 3; 0 | 1; 0 |
| Streams refused | 6,575 | 6,137 |
| Leaks on routes that were taken off the taps, or taken back, on purpose | 856 | 717 |
| Flows that skip an IP ID in `taps`; `loss-1` (goal: as few as ordinary ones) | 2.4%; 38.5% | 5.3%; 27.5% |
| Fallbacks there while the taps are sound (goal: 2%) | 1.2%; 3.2% | 2.9%; 4.6% |
| A new stream after a lone crash, at p99 (goal: 2 s) | 3.0 s | 3.8 s |
| Flows whose client timed out before the successor spoke (goal: 1%) | 0.1% | 2.6% |
| Slowest error after a kill; after power is back (goal: 5 s) | 6.0 s; 3.4 s | 6.1 s; 1.7 s |
| Ordinary datagrams lost with a warden; with none (goal: no more) | 1,191; 881 | 958; 909 |

### Seed 630605

| Cases | Cause |
|---|---|
| 32 `long_wait` | Slow uploads (bug 314). 28 were the narrow user's. The other three users reached no decoy for uploads |
| 3 `silent_cut` | A destination waited behind the narrow user's slow download (bug 314) |
| 7 `silent_cut` in `lasting` | [Bug 3961](../bugs/fixed/3961-idle-connections-use-up-a-decoy.md), new: idle connections used up that user's one decoy |
| 1 `silent_cut` in `egress` | The relay's TCP tried again 67 s after an outage (bug 3493) |
| 1 `silent_cut` in `direct` | [Bug 3963](../bugs/fixed/3963-a-lost-reset-took-a-minute.md), new and fixed |
| 11 `unwatched` in `routed` | [Bug 3962](../bugs/open/3962-a-take-back-exposes-live-flows.md), new: a link was taken back during their handshakes. The decoy was heard on five |
| 2 `broken_fallback` | The gate was wiped at the claim, and the relay then killed (bug 13) |
| 3 `too_soon` in `lasting` | Each flow had a successor that had run for under 60 ms, which fits bug 710 |

### Seed 910006

| Cases | Cause |
|---|---|
| 77 `long_wait` | Slow uploads (bug 314), 57 of them the narrow user's. 30 of those were `http://` requests of one byte, which queued after an outage and arrived whole |
| 11 `silent_cut` | A destination waited behind a slow download (bug 314) |
| 1 `lost` in `egress` | [Bug 3964](../bugs/fixed/3964-a-fin-became-a-reset-after-an-outage.md), new and fixed: after an outage, a destination that had every byte got a reset for the FIN |
| 6 `lost`, five in `lasting` | Each was confirmed just as its relay lost power, and got an error. The judge could not tie it to that relay (bug 1365) |
| 7 `died_without_cause` in `lasting` | [Bug 3965](../bugs/fixed/3965-a-repeat-before-a-renewal-ended-a-long-flow.md), new and fixed: a client's repeat could end a flow of over 140 s |
| 105 more there, and 1 `broken_fallback` | [Bug 3966](../bugs/open/3966-a-starved-lab-is-blamed-on-the-station.md), new: the starved lab's crashes overlapped, and no successor came |
| 2 `broken_fallback`, in `routed` and `systems` | Their watches were held after a wipe (bug 13). The run of `routed` with no warden had one too, which the table leaves out |
| 1 `shut_out` in `defaults` | [Bug 3967](../bugs/open/3967-newcomers-all-went-to-the-emptier-relay.md), new: 20 new users were served, but all by one relay |
| 1 `header_break` in `loss-1` | A packet came 1.7 ms behind its successor in the stream, on a lossy backplane. It is put down to bug 21, and was not traced further |

### Beside the violations

**Successors skipped IP IDs** under overlapping faults, on 21 flows of the first seed and 2 of the second. Those that were read led to [bug 3960](../bugs/open/3960-a-doubting-successor-skips-ip-ids.md), which is new.
It is also the likely cause of the last check's `old_epoch`, which [is now staged in virtual time](../bugs/open/2300-a-mark-in-the-headers-at-a-succession.md). No packet of a deposed relay had passed. One flow in `queues` 910036 closed unlike its decoy after a succession, and was not read.

**A lossy backplane shows more than it did.** In four paired runs on four cores, 28 to 34% of flows skipped an IP ID, against 3 to 16% at 5b999a08 ([bug 21](../bugs/open/0021-marks-of-lost-emits.md#worse-on-crowded-cores-since-050)).

**A warden still loses more ordinary datagrams** than none does (bug 3620).

### `lasting` 910039 again

On dff286d0 and a quieter machine, that part had 17,731 handoffs, and no flow died and no stream was lost. It had two `broken_fallback`. One visitor had left before a late answer, as in bug 3966. The other is [bug 3968](../bugs/open/3968-a-plain-flow-outwaited-its-script.md), new.
The fix of bug 3964 was tried only on loopback: `egress` did not run again here.

## The simulator

Each run is `./run bench sim`, whose seven campaigns include one with wardens. In none was a decoy heard or a byte wrong, beyond what the fault model counts apart.

| | `--seed 600313 --minutes 2` | `--seed 365406 --minutes 4` | `--seed 918962 --minutes 1` |
|---|---|---|---|
| Code | 47fec380 | 124f3fa2 | dff286d0 |
| Handoffs; of those, with wardens | 1,065,051; 173,554 | 2,126,059; 349,692 | 593,704; 96,491 |
| A refused flow was held after its gate's wipe (bug 13) | 170 | 336 | 79 |
| Other held flows, by the judge's numbers (bugs 336, 407, 1422) | 4 | 4 | 0 |
| A successor's abort was missed or held back (bug 1428) | 2 | 7 | 0 |
| A packet followed a reset that the gate had missed (bugs 260, 1544) | 1 | 2 | 0 |
| A relay whose clock had stood answered a waiting segment (bug 710) | 0 | 1 | 1 |
| Others, below | 1 | 3 | 4 |

| Seed, flow | What happened |
|---|---|
| 600313000284, 462 | An ordinary flow lost four packets at a tap that its warden had just recalled. That is bug 33, which the judge excuses only after a tap's start |
| 365406001087, 150 | A cut and then a lost link kept the gate away for over 2 s, and the flow was reset (bug 11) |
| 365406000008, 506 | A refused flow's watch outlived its relay, and a tap was then wiped. It looks like bug 13 |
| 365406001193, 226 | The decoy had a half-open connection on those ports, and the client's first two resets did not arrive. The path lost the second; what took the first is not known |
| 918962000268, 173; 918962000071, 197 | A tap was cut off for over 10 s, and the path then lost the one answer to the client's next try (bug 540) |
| 918962000081, 103; 918962000191, 279 | Answered too soon, among slow taps and stopped clocks. The first began just as a tap's queue drained (bug 710). The second was not traced |
