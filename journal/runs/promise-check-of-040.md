# The last promise check of version 0.4.0

Subject: Testing

**The check fails.** In 97,462 handoffs and 261,268 streams it found no wrong or repeated byte, no cut that looked clean, no leak on a tapped route and no packet that no decoy sends. What it did find is below.
It ran as `./run bench promises --labs 4 --seed 335815` on the code of commit 25a89be on one 32-core VM with Linux 7.3, beside builds and a small lab, with 1,421 faults, 20,282 refused flows and 25,044 ordinary ones. The links were 4 ms late at p99, and at worst 524.
[Three earlier seeds](../decisions/promise-checker.md#the-first-two-checks-of-version-040) failed too.

| Found | Count | Cause |
|---|---|---|
| **Waits of over 60 s behind a slow upload** | 29 | [Bug 314](../bugs/open/0314-long-wait-for-an-upload.md) |
| **`silent_cut`** | 4 | A destination waited 60 s for the end, while the download of a user with few decoys crawled. |
| **`lost`** | 3 | All were of the narrow user, who was told `no room` (bug 7). |
| **`gap`; `harmed`** | 1; 1 | In one lab and within 20 ms, each lost a packet on its way down. That lab's taps counted drops at their cards. It was not traced further. |
| **`old_epoch`** | 2 | Both were taken from a paused relay just as it woke, and then skipped an IP ID. The gate answered that relay with `Deposed`. Whether a packet of its had passed was not traced. |
| **`broken_fallback`** | 1 | Its gate and a second tap were wiped around the claim (bug 13). |
| Streams refused; unfinished | 4,520; 11 | None fails `busy-profiles`. The others were not traced. |
| Flows that changed hands in `stalls` | 0 | |
| Slowest error after a power loss; target 5 s | 4.7 s, of 145 | |
| Pages that failed in the dips | 0 of 767 | Not counting 38 that no decoy could carry, as the client said |

| Excused | Count |
|---|---|
| Leaks when the routes left the taps on purpose; other flaws then | 452; 853 |
| `gate-wiped`; `cut-off`; `gate-unreachable`; `no-successor` | 1,756; 397; 112; 18 |
| `lossy-path`; `reused-ports` | 14; 0 |
| Streams cut: `relay-lost`; `client-lost` | 6,100; 172 |

**Skipped IP IDs miss their goal** in `taps` and `loss-1` (bug 21). At most 0.02% of ordinary flows skipped an IP ID, and 1.0% changed their label.

| Part | Died, % | Fell back with sound taps, % | Skipped IP IDs, % | Changed flow label, % |
|---|---|---|---|---|
| `overlapping` | 6.3 | 7.1 | 3.6 | 7.4 |
| `crashes` | 0 | 9.9 | 0 | 1.3 |
| `taps` | 5.0 | 0.3 | **2.2** | 2.0 |
| `links` | 4.3 | 0.08 | 2.7 | 1.0 |
| `loss-1` | 0 | 0.5 | **1.2** | 0.8 |
| `loss-2` | 0 | 1.0 | 1.9 | 0.8 |
| `busy-profiles` | 0 | 0.1 | 0 | 0.3 |

| After a crash | Lone | Target | Overlapping |
|---|---|---|---|
| Flows | 7,989 | | 6,473 |
| ... with no successor, or an odd close | 0 | 0 | 0 |
| ... with a break in their headers | 0 | 0 | 3 |
| ... whose client timed out first, % | 0 | 1 | 0.96 |
| ... aborted, % | 0.01 | 2 | 0.32 |
| A new stream at p99, s | **6.7** | 2 | 19.0 |

The nine slowest new streams after a lone crash were all the narrow user's (bug 119).
