# The promise check and the simulator, after the warden and long connections

Subject: Testing

This is an early look, so that what it finds can be traced before the last check. It is not a whole check.

## Eight parts of the promise check

They ran on b8fecf73, two at a time, on a machine that six other labs and their builds shared. The links' slowest frames were 1 to 2 s late.

| Part and seed | Handoffs; streams; faults | Violations |
|---|---|---|
| `overlapping` 731001 | 9,100; 30,199; 300 | 5 `header_break`, 1 `long_wait`. Their records were deleted by mistake |
| `defaults` 731002 | 3,708; 9,645; 20 | None |
| `queues` 731003 | 4,272; 8,648; 83 | 3 `long_wait`, not read |
| `bundles` 731004 | 2,388; 8,389; 83 | 1 `broken_fallback`. Its gate was wiped just before the claim, as in bug 13 |
| `crashes` 731005 | 11,941; 23,572; 65 | 2 `header_break`, and 10 flows that skipped an IP ID after a succession |
| `ends` 731006 | 5,910; 12,218; 34 | None |
| `taps` 731007 | 4,940; 20,621; 41 | 6 `long_wait`, all the narrow user's (bug 314) |
| `egress` 731008 | 7,314; 18,173; 4 | 7 `long_wait`, all the narrow user's. 4 `silent_cut` ([bug 3493](../bugs/fixed/3493-streams-wait-on-after-a-dead-uplink.md)) |

No decoy was heard, no byte was wrong, and no stream was lost.

**The breaks in `crashes` came with a stall of the lab.** Both broken timestamps fell in one instant. The one that was read is in the real decoy's own handshake, whose SYN-ACK had been held for a second. Eight of the ten skips came in the next two seconds, and the other two in one further instant.
A second is how long Linux lets a real-time thread keep a core, and the link simulators of several labs shared cores. That is a guess, but it also fits [bug 2101](../bugs/fixed/2101-a-break-in-a-timestamp.md). The longest time from a kill to an error was 6.2 s, against 5.

## The simulator

| Campaign | Handoffs | Cases |
|---|---|---|
| `--seed 731000000`, 1,326 runs | 381,300 | 90 of bug 13, and one of bug 1422. Two more refused flows got no page, and were not read (seeds 731001287 and 731001306) |
| `--wardens --busy 20 --seed 732000000`, 813 runs | 443,567 | 75 of bug 13, one packet after a reset (seed 732000599), and four violations |

Both ran a48faf23. Three of the four were traced.

| Seed and flow | Violation | What happened |
|---|---|---|
| 732000457, 200 | A tap had no entry after the handoff | Its link was closed between the flow's SYN and its hello, and taken back 5 s later. The fault model excuses that, as a flow that the tap missed while it was closed. The judge excuses only flows that began after the closing, and was left as it is. No decoy was heard |
| 732000249, 174 | A flow died without cause | A successor's abort was held back, lest it show a gap, and the client waited for 30 s. That is bug 1428 |
| 732000121, 567 | A reset with no cause | The same abort was held back, but this client went on sending, and so drew bare resets at once |

The fourth, in seed 732000811, was another reset with no cause. It was not read.
