# The simulator after the fixes that followed 0.5.0

Subject: Testing

Two runs of `./run bench sim --jobs 3`, on fresh seeds, had 2,018,160 handoffs together. **The check fails, on 221 flows.** The decoy was never heard, no stream had a wrong byte, and no ordinary flow was harmed beyond what the fault model counts apart.

| | `--seed 498487 --minutes 4` | `--seed 959110 --minutes 6` |
|---|---|---|
| Code | 0c79bfe6 | That, and the fixes of bugs 335, 1381, 1385, 1509, 1604, 1760 and 1761 |
| Handoffs | 860,578 | 1,157,582 |
| Of those, with one fault at a time | 507,001 | 641,987 |
| A refused flow was held after its gate's wipe: bug 13 | 102 | 113 |
| A client waited after a successor's abort: bug 1428 | 1 | 1 |
| A new connection waited behind an unused grant: bug 1422 | 0 | 1 |
| A client gave up behind a cut-off tap: bug 540 | 0 | 1 |
| The first packet left a gap: [bug 1762](../bugs/fixed/1762-a-new-successor-left-a-gap.md), new and fixed | 0 | 1 |
| A dead flow drew no reset: [bug 1763](../bugs/open/1763-each-try-meets-another-fault.md), new | 0 | 1 |

Only bug 1422 took a single fault. These flows were traced, and their seeds are in `tests/sim/test_campaigns.py`, but for the second of bug 1428. The other flows of bug 13 have that number from the judge.

| Seed, flow | What happened |
|---|---|
| 498487000023, 11 | The gate lost power 8 ms before the claim. |
| 959110000445, 306 | The gate was wiped and the relay killed. The judge names bug 407, after the last tap that held the flow, but this is bug 13. |
| 498487000293, 30; 959110000016, 92 | The client's challenge crossed a slow tap, and came 250 ms late. |
| 959110000616, 154 | The gate was cut off for 9 s, and dropped the old socket's answers to four SYNs. |
| 959110000692, 96 | The up tap was cut off for 11 s, which took five tries, and the path lost the sixth. |
| 959110000348, 18; 959110000007, 17 | Bugs 1762 and 1763. |

The last four fail at 0c79bfe6 too.

Three shorter campaigns from seed 5002000000 showed only bug 13:

| Options | Handoffs |
|---|---|
| `--faults kill-relay,slow-tap` | 10,646 |
| `--taps 8 --relays 32 --faults unplug-tap,kill-relay,reroute --fault-gap 150` | 6,010 |
| `--taps 2 --loss 0.05` | 16,786 |

`./run bench rules --seed 623739` caught all 12 missing safeguards, the last after 7 runs. None was caught only by an open bug.

No campaign has run on the fix of bug 1762, or on the changes to clients, tunnels and relays since 0c79bfe6.
