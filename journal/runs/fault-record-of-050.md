# A record of clients under faults, while 0.5.0 was being built

Subject: Testing

A model that had written none of the product recorded labs for an hour, and followed the main branch meanwhile. The question was whether the large changes of that hour
(the small offer, pair keys, leases, seats, the flat flow, BBR, UDP, kept `http://` connections, frames in a cookie) broke a promise.

**It found no wrong or repeated byte, no cut that looked clean, and no decoy heard on a tapped route.** It found one new tell, which is fixed. Every run of `bench promises` failed, for the reasons below.

## What was recorded

Rows in code type are `./run bench promises --part PART --seed SEED --seconds S --clients 6`; the one with BBR had `LAB_BBR=1 --clients 4 --narrow 0`.
The others are from scripts outside the tree: 3 to 6 users with streams of 24 shapes, and captures at the censor and the decoys.

| Commit | Trouble | Seed | Load, s | Streams | Handoffs | Faults |
|---|---|---|---|---|---|---|
| 84f8308 | Faults of: relay, tap, client, route | 438951 | 120 | 516 | 454 | 22 |
| 84f8308 | `overlapping` | 148922 | 110 | 5,358 | 705 | 92 |
| 84f8308 | `ends` | 770371 | 110 | 4,892 | 2,096 | 25 |
| 84f8308 | Faults of: tap, route, operator | 314211 | 120 | 487 | 485 | 19 |
| 84f8308 | Faults of: relay, tap, client, route | 433723 | 120 | 771 | 725 | 25 |
| 84f8308 | `crashes` | 953896 | 110 | 4,346 | 756 | 27 |
| 84f8308 | Faults of: relay, tap, client, route | 190480 | 120 | 342 | 810 | 31 |
| 6c47892 | `taps` | 562315 | 110 | 4,538 | 1,095 | 18 |
| 6c47892 | Faults of: relay, tap, client, route | 605499 | 120 | 410 | 1,217 | 27 |
| 6c47892 | `absences` | 578392 | 110 | 4,484 | 1,354 | 12 |
| 6c47892 | Faults of: relay, tap, client, route | 607732 | 120 | 577 | 1,071 | 24 |
| 6c47892 | `links` | 929480 | 110 | 4,791 | 1,853 | 15 |
| 6c47892 | Faults of: relay, tap, client, route | 665498 | 120 | 350 | 805 | 29 |
| 6c47892 | Faults of: relay, tap, client, route | 295828 | 120 | 735 | 480 | 22 |
| 3e832fe | One tap of three dead | 887664 | 120 | 475 | 1,185 | 1 |
| 3e832fe | Faults of: client | 581204 | 45 | 161 | 261 | 8 |
| 3e832fe | Taps cut or slow for long | 603425 | 120 | 614 | 724 | 5 |
| 3e832fe | Overload, `max_flows=20` | 395166 | 120 | 373 | 854 | 9 |
| a8ef0b4 | Faults of: relay, client, censor, route | 331518 | 120 | 681 | 1,519 | 12 |
| a8ef0b4 | `absences` | 578392 | 110 | 4,680 | 1,312 | 12 |
| a8ef0b4 | Overload, `max_flows=24` | 487167 | 120 | 346 | 710 | 6 |
| 37f87f8 | Overload, `max_flows=24` | 772742 | 120 | 325 | 554 | 6 |
| a8ef0b4 | `crashes`, BBR decoys | 731906 | 80 | 2,437 | 965 | 20 |
| 37f87f8 | Faults of: client, operator, relay, tap | 721157 | 120 | 266 | 687 | 29 |
| fc7869f | Faults of: relay, tap, client, route | 917352 | 150 | 837 | 1,292 | 23 |
| ce9b374 | Faults of: relay, route | 640871 | 100 | 801 | 1,004 | 9 |
| | **26 runs** | | 2,945 | 44,593 | 24,973 | 528 |

That is 49 minutes of load. Two more runs (`skew`, `taps`) were stopped to let a build finish, and were not judged. One with the Chromium persona did not start: its profile had 11 usable visits of 120, and needs 16.

**The rig was too small.** Two labs and the builds shared two cores, and one lab of `bench promises` asks for six. A change of the links then takes seconds, so faults last longer than planned, and the judge goes by the plan.
In `overlapping`, cuts of up to 1 s took as long as 40 s from order to end. Bytes and leaks can be judged from these runs. Times cannot, and `overlapping`, `crashes` and `absences` should be run again on enough cores.

## The new parts

| Part | Load | Result |
|---|---|---|
| Kept `http://` connections | Three sites on one connection, up to five requests ahead, split writes. Chunks, HEAD, 204, uploads, cut bodies, silent closes and unasked 408s. | 11,446 whole answers, 2,682 of them just after a change of site. None was wrong or another site's, and no request arrived twice. 749 cut bodies all showed as cut. |
| UDP | Up to 8,100 bytes, to a name, an IPv4 and an IPv6 address | Of 70,147 sent through the faults, 55,883 arrived, and 55,170 answers. None was wrong, doubled or under a wrong address. Losses were not judged. |
| One tap of three dead for 116 s, with a reroute every few seconds | | 1,096 handoffs meanwhile, with a longest gap of 1.9 s. No plain flow lost a packet. |
| One of three cut off, deaf, mute or slow for 11 to 23 s, with reroutes | | No leak. The longest gaps between handoffs were 2.5 to 5.1 s, so **3 s was not shown**. Two thirds of the routes still crossed that tap, and a build ran. |
| Seats | Six users, two relays of 24 flows, three kills | Clients said `pages wait`. No stream was lost but with its relay. |

## Findings

| Found | Count | Cause |
|---|---|---|
| **A relay's TCP timestamps ran ahead of the clock, by up to 41 s** | Over 0.1 s in 214 of 3,435 taken flows, from a8ef0b4 to fc7869f. Before: 0 of 3,140. Plain flows: none. | It came with the first fix of bug 600, and struck CUBIC too: a burst's lateness was added once for each segment. ce9b374, made independently, fixed it: 0 of 1,022. `bench promises` convicted three flows. |
| A plain visit to `photos` was silent for 5 s after an answer, until Apache closed first | 3 of 683 in five runs, against 0 of 497 ordinary ones; one more in a capture | **Not traced.** Each had uploaded over 1 MiB in all, but dozens of others that had closed on time. A gap learned on a busy machine would explain it. Seeds 770371, 953896, 562315. |
| Other `broken_fallback` | 125, of which 120 in `crashes` 953896 | 124 were at `app`. In the four that were read, the real decoy gave no answer in time. Probably it was starved; not proved. |
| `lost` | 17 in `overlapping`; 35 in the second `absences` | In the first, relays' cuts had stretched far past 3 s; its cases were not read one by one. In the second, 34 ended at cuts of 3.8 and 5.4 s. One ended with the streams of a wiped relay, and the judge could not tie it to that relay. |
| `silent_cut` | 83 in `overlapping`; 5 elsewhere | The first were probably of those stretched cuts. One other was a destination behind a slow download (bug 314). The rest were not traced. |
| An application waited 60 s behind its upload | 4 | Bug 314 |
| A destination waited over 60 s (67 s in the one read) after its client was stopped | 2, seed 295828 | A tap was cut one way just then. Not traced. |
| Errors over 5 s after a power loss | Up to 8.5 and 8.2 s, seed 578392 | The wipes struck up to 2.7 s late, which leaves 5.5 to 7 s. Once, all probes of three users stayed plain for 5 s while others' flows were won. That fits bug 277; why they stayed plain was not traced. |
| `died_without_cause`; flows with no successor | 3; 54, in `crashes` 953896 | Its crashes overlapped, and at times all three relays were down. Not traced further. |
| Plain flows lost packets at a fenced tap | 68 ordinary and 160 refused, in five outages | The clause `fence`. All 228 lost them after a reroute, and only during the outage or 3 s after it. It is documented, and it breaks P3 and P4. |
| Refused flows that lost one or two packets; flows with no answer in the scripts' runs | 3; 11 | Those that were read were beside an unplugged, wiped or cut-off tap. Not traced. |
| Plain flows lost packets beside a wiped tap | 16 | Bug 33 |
| Uploads cut by a crash with no error | 7 | In those read, the program had closed first (`relay-lost`). |
| A client sent packets straight to the origin | 3 runs | In the one with a capture, the IPv6-only client asked for `ipv4only.arpa`, and the lab's resolver is the origin. That search is documented. The lab's counter of blocked packets cannot tell it from a leak. |
| A 502 for a request behind a site's silent close | 56 at 6c47892 | None after 4e02f23. |
| An IP ID of 0 after a flow's FIN and one more ACK | 1 | It looks like an answer from TIME-WAIT, which the script allowed only right after the FIN. |

The goals for skipped IP IDs (bug 21), for fallbacks with sound taps (3.6%), for clients that time out first (1.3 and 3.4%) and for a new stream after a crash (2.4 and 99 s) were missed too.

## Not recorded

Chromium's persona, sanitizer builds, several shards, a full backplane, the idle budget by itself, and everything after ce9b374. Frames in a cookie had only the last two runs.

## Again, on enough cores

At 12a636e, with the same seeds, 60 s and at least ten cores a lab, `crashes` and `absences` had no violation in two runs each. `overlapping` failed, so it ran once more, and once at ce9b374 with leases off:

| | With leases, two runs | Without |
|---|---|---|
| Handoffs | 991; 1,292 | 933 |
| Decoy heard, wrong byte or lost stream | 0 | 0 |
| `unwatched` | 197; 232 | 0 |
| Ordinary flows harmed | 9; 8 | 0 |
| `broken_fallback`, not traced | 0; 1 | 2 |

So both counts come with leases. The lab's judge still convicts every handoff beside a tap that is away, and has yet to learn when one may be left out. The harm is likely the fence's, but the flows were not read.
