# The checks after the fixes of 0.5.0's bugs

Subject: Testing

## The promise check

Seed 419263 ran whole, on the programs of d6bab5ed. [The manual](../../docs/results.md#the-promise-check) has its counts. No second seed was run.

| Cases | Cause |
|---|---|
| 47 `long_wait` | 44 were the narrow user's, as in bug 314. The other three arrived whole, and were not traced |
| 5 `silent_cut` | A destination waited behind a slow download, as in bug 314. Four were the narrow user's |
| 1 `silent_cut` | [Bug 2301](../bugs/fixed/2301-a-destination-waited-a-minute-for-its-error.md) |
| 2 `died_without_cause` | Their gate had been cut off for 5 s, as in bug 11. Their owner was then paused, so they died a second after the cut |
| 1 `broken_fallback` | Its gate was wiped just before the claim, as in bug 13 |
| 1 `old_epoch`, 1 break in headers | [Bug 2300](../bugs/open/2300-a-mark-in-the-headers-at-a-succession.md) |

Of the 145 parts that `--again` then had, seven ran, at 58f56b36 and on shared cores.

| Part | Violations |
|---|---|
| `overlapping` 736402 | Two flows of bug 1921, and one of bug 2101. Its waits were not recorded |
| `taps` 736403 | 9 `long_wait`, 3 `header_break` (bug 2101) |
| `taps` 60417 | 5 `long_wait`, 3 `silent_cut`, not read |
| `overlapping` 60417 | 4 `long_wait`, 2 `silent_cut`, not read |
| `udp` 582022 | 4 `long_wait`, 3 `died_without_cause`. In the one that was read, a relay with no fault was taken for dead |
| `direct` 582025 | None |
| `overload` 582021 | 2 applications that waited 60 s while only their upload moved |

### On 0.5.0

Three seeds ran, and failed, on 0.5.0, which lacked the parts that judge service, by `./run bench promises --labs 4 --seed N` on an Intel Xeon VM.
The first had 24 cores to itself, shortly before the release. The other two shared those, and so had half of what they need.

| | 814207 | 260553 | 947118 |
|---|---|---|---|
| Handoffs; streams | 116,851; 273,032 | 111,302; 268,050 | 105,001; 272,393 |
| `leak`; other cases of P1 | 0; 0 | 0; 0 | 0; 0 |
| `corrupt`; `clean_cut`; `lost` | 0; 0; 0 | 0; 0; 0 | 0; 0; 1 |
| `long_wait`; `silent_cut` | 28; 1 | 37; 5 | 19; 0 |
| `died_without_cause`; `unanswered` | 0; 0 | 0; 1 | 0; 0 |
| `harmed`; `broken_fallback` | 4; 2 | 1; 1 | 0; 0 |
| Packets that no decoy sends | 0 | 1 | 0 |
| Streams refused | 2,074 | 2,623 | 6,647 |
| Leaks on routes that were taken off the taps on purpose | 705 | 680 | 714 |
| Flows that skip an IP ID in `taps`; `loss-1` (goal: as few as ordinary ones) | 2.1%; 1.2% | 3.7%; 15.1% | 1.8%; 13.0% |
| Fallbacks there while the taps are sound (goal: 2%) | 1.6%; 0.8% | 4.4%; 3.7% | 4.3%; 4.5% |
| Slowest error after a relay loses power (goal: 5 s) | 6.8 s | 4.6 s | 5.1 s |
| After a lone crash: flows with no successor, odd headers or an odd close | 0 | 0 | 0 |
| ... whose client timed out first; that were aborted (goals: 1%; 2%) | 0.0%; 0.0% | 0.1%; 0.0% | 1.9%; 0.0% |
| ... a new stream, at p99 (goal: 2 s) | 1.5 s | 3.6 s | 2.2 s |

[Their causes](final-check-of-050.md) were traced in part.

## An independent record

A tester (a model) recorded 58f56b36 in eight runs: 185 faults, 2,763 streams, 1,800 `http://` requests, 13,527 datagrams and 7,803 handoffs. No byte was wrong, and no decoy was heard. Full disks, full tables and floods on the control ports showed nothing new.
By their timing, the breaks fit bugs 11, 13, 191, 540, 1102 and 1107 or stated limits, but for one error that came 6.9 s after a relay's death. Fixed pairs of faults found bugs 2001 and 2002.

The same tester gave a relay ten times its load, with limits far below the defaults. No confirmed stream was reset, and each new one was answered within 45 s.
When memory was scarce, the relay counted up to 2.5 times its limit (bug 2000). A new user was served 2 s after the load if CPU time had been scarce, but after 40 to 75 s or more if memory or flows had been.

Another tester upgraded 0.5.0 under load, by the changelog. With three taps, none of 1,586 streams was lost. With one, service stopped for 270 s (bug 2046).
