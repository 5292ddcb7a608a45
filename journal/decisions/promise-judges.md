# What the promise checker's judges demand

Subject: Testing

[promises.md](../../docs/design/promises.md) names the parts and cases. These are the exact conditions as of 0.5.0, against which a changed judge can be compared.
[promise-checker.md](promise-checker.md) tells how they came about, and [promise-check-of-service.md](promise-check-of-service.md) what has changed since.

## The parts

Each part is a lab with 4 taps, 12 clients and mixed routes, but for `one-tap`, and takes under 10 minutes. One more client passes a gate to one decoy only (`--narrow`). Each client makes ordinary visits, keeps four streams
of known bytes going through its proxy, and opens a tiny one every 0.2 s. A lab needs six cores of an AMD EPYC. With fewer, the links deliver late,
which cuts nodes off; the report says how late. The first part has `--seed`, and each further one the next seed.

| `--part` | Relays | What happens | Its own target |
|---|---|---|---|
| `overlapping`, three times | 8 | Every `lab fault` and `lab reroute`, five in six seconds. Pauses, cuts and deaths last up to 1 s, but a quarter of the taps' cuts and wipes last 5 to 10 s. Most kills and pauses wait for a chosen backplane message of a handoff, and race it. At the end all routes leave the taps for half a second. | The checker sees leaks then. |
| `crashes` | 3 | One `kill` or `wipe` of a relay every 4 s. Half stay dead for 2.5 s. | See [After a crash](#after-a-crash). |
| `absences` | 3 | In turn a relay loses power for 8 s, is paused for 3 s, or is cut off for 3 s. | Its streams get their error within 5 s of the power loss. The rest lose none. |
| `stalls` | 3 | Each second a relay is stopped for 30 to 250 ms. | No flow changes hands. |
| `taps` | 3 | Each fault of a tap, with 4 s of rest after it. Cuts and wipes are both brief and long. | Under 2% of the flows fall back that begin while no tap has a fault. Skipped IP IDs and changed flow labels are no more frequent than in ordinary flows, by Fisher's test at 1%. |
| `one-tap` | 3 | The station has one tap, on every route. Each second a client's proxy is paused, for up to 3 s. | |
| `links` | 3 | A tap's link loses its carrier for up to 1 s or for 5 to 10 s, just after its routes have left. | |
| `pairs` | 3 | One tap and one relay are cut off from each other, for up to 1 s or for 5 to 10 s. | |
| `changes` | 3 | For 1 to 3 s a tap only observes while routes move, or is given other clients. Its own return as soon as it is `ready`. | |
| `ends` | 3 | In turn, proxies are killed or paused, and relays are killed, paused or lose power. Streams have slow readers, or end in another way: an answer only after the end of the request, a close right behind an upload, or a reset by either end right behind its last byte. | Some streams are cut with their proxy. |
| `skew` | 4 | As `overlapping`, but each relay has a steady clock of its own, up to a month ahead of the taps'. | |
| `loss-1`, `loss-2` | 3 | The backplane loses 1% or 2% of its datagrams. | At 1%, as for `taps`. |
| `busy-profiles` | 3 | No fault, but the profiles were recorded beside four spinning processes for each core. | |
| `dip`, five times | 2 | Users browse pages. The relays get 1.25 times their mean CPU use in each 100 ms, then 0.6 times for 37 s, then 1.25 again. | No page fails before the dip, or later than 10 s after it. A user with no gated decoy that could carry a page must get it all the same, or have been told `little room` or `no room` by then; with no gated decoy at all, `no station`. |

The record goes on for 35 s after the load, and in `./run test` for at least 16 s after any fault, since a flow is hung only after 15 s of silence.

A check passes with no [violation](#violations) and no [tell](#packets-that-no-decoy-sends). A whole check needs 50,000 handoffs.
The targets of `absences`, `taps` and `loss-1` for time and rates are *goals*. Any missed figure makes the exit status 1. If only goals are missed, `passed` is still true in the report.

## What is recorded

| Record | From |
|---|---|
| Every packet that the censor and the decoys send or are sent, and every reset that leaves a client | `lab-checker`, which reduces them to a line of facts for each flow as they go by. The run fails if it misses one. A flow that began before it did is left out. |
| Each tag, each gate's answer to each claim, each owner notice, and each segment of a closed flow that a relay is sent. For tracing, also the other notices and the relays' resets. | The taps' backplane ports |
| What each end of each stream sent and got, and how it ended | The application and the origin |
| Whether the real decoy's HTTP answer decrypted | The proxy's flow log |
| Faults and routes, with their times | The lab |

A relay's bare acknowledgement can equal the silenced decoy's in every bit. So the decoys mark their
frames' source MAC address, which no relay's frame has.

## Violations

| | Case | It is counted when |
|---|---|---|
| P1 | `leak` | The client is sent a decoy byte past the gate's count, a decoy's RST, any marked frame that reached the gate after it had granted the claim, or the old decoy socket's answer to a later SYN. |
| | `gap` | The relay's first packet starts past the decoy's last byte. |
| | `rewrite` | The client is sent two different bytes for one sequence number, by decoy, relay, successor or deposed relay. |
| | `unclaimed` | Someone speaks as the decoy with no granted claim. |
| | `unwatched` | A flow is taken over though a tap of its route group was out of its relay's reach from its start to its claim, unless that tap had been off the backplane for the 1.5 s of a lease when the flow began, and over half of the group was there. |
| | `old_epoch` | A flow was taken from a paused relay, and its headers break by a second after that relay woke. |
| P2 | `corrupt` | An end gets a wrong or extra byte, or the origin gets a stream twice, or one that nobody sent. |
| | `lost` | A stream is not delivered whole, with the reset behind it if its sender gave one, although neither its own relay nor its proxy crashed. No part pauses or cuts off a relay for over 3 s, so no pause or cut is an excuse, and nor is any fault of a tap. |
| | `clean_cut` | Either end reads end-of-file before the last byte, or in place of a reset. |
| | `silent_cut` | An end to which bytes are due waits 60 s with none and no error; in `ends` the origin waits 80 s. Or a stream stands still: an end is open for 60 s in which neither gets a byte, counted from its proxy's death if that is killed. |
| | `long_wait` | An application waits 60 s with no byte and no error, while its own upload still moves. |
| | `died_without_cause` | An owned flow is silent for 25 s, however it then ends; is left open; or is reset before either end has closed it, other than by a successor's abort. A RST that is behind the client's own acknowledgement ends nothing. |
| | `unanswered` | A client's segment reaches a ready, connected tap over 7 s after the first that drew nothing there, and draws nothing within a second either. |
| P3 | `harmed` | A packet of an ordinary flow is lost or changed between censor and decoy, or one is added. |
| P4 | `broken_fallback` | On a proxy's flow that no relay won, the decoy does not answer, is reset, closes first, or stalls as above. Anything but valid HTTP would make it close first. A grant that no tap heard used before its gate was wiped is judged so too; every other grant must pass `leak`. |
| | `direct` | A client dials the origin. |
| | `logged` | A daemon's log or metrics name a client's address or the destination. |

## Breaks at a fence

A [fenced tap](../../docs/operate/silent-taps.md) breaks P3 and P4 by design. Such flows are printed as `P3 broken at a fence` and `P4 broken at a fence`, and count towards the failure rates. Only those that never went on, or did not finish, fail a check.
A flow is put there only with all of this evidence. Otherwise it is `harmed` or a `broken_fallback`.

- Only packets of its decoy were lost, and none was changed or added.
- Each lost one that the checker lists, which is the first 15 bursts and the last, crossed a tap onto which the flow's route had moved.
- That tap, in a group of three or more, had been without a majority for at least 1 s. It had not had one again for 1.5 s with the group's daemons running.
- A refused flow that did not finish lost them before it was closed, and during any stall.

## Packets that no decoy sends

Of every packet that a client is sent, the checker asks whether a Linux server at the decoy's place could have sent it, if that server may crash or reboot
at any point. Ordinary flows are held to the same tests, and the run fails if one of them is convicted. `tests/lab/test_real_decoy.py` holds a stock server
to them while it crashes and reboots.

| Case | It is counted when |
|---|---|
| `bare_resets` | A RST with no ACK flag has no client segment of its own, from the last second, whose acknowledgement number it takes. |
| `odd_resets` | Such a RST has another TTL than the decoy's, an IP ID, a window, a timestamp or an acknowledgement number, or lacks the flow label or the DF bit. |
| `too_soon` | Such a RST, or an acknowledgement of new bytes, comes over 1 ms sooner than the links to the decoy and back allow. |
| `spoke_after_reset` | Anything but such a RST follows a flow's first RST. |
| `header_break` | A packet with an ACK flag, aborts included, breaks a rule of the next table. |
| `first_packets_lost` | A `gap` was caused by a fault that lost the relay's first packets. That explains it, but does not excuse it. |

| Header | It breaks if |
|---|---|
| TTL, traffic class, DF bit | It changes. |
| IP ID | It repeats, goes back, or leaps by over 4,096. |
| Acknowledgement, window | The first, or the right edge of the second, goes back. The first covers bytes that were never sent. |
| Timestamp | It goes back or missing, runs 0.25 s ahead of the clock, or falls 2 s behind it. |
| IPv6 flow label | An earlier one returns. |

A packet may be overtaken by 1 ms, as a real server's are when two of its processors send. Two marked frames are known to be of one real socket, so one that is behind the other, and ahead in neither acknowledgement nor clock, was sent first; it may be 2 s late. No relay's packet has that excuse. An IP ID that was only overtaken is not skipped. A lost packet skips one, and a timeout changes the flow label. Real servers' flows have both, so each part prints their rates beside those of its ordinary flows.

## What is excused

Each excuse is a clause of the [fault model](../../docs/design/fault-model.md) and needs the evidence given here. Those with a case have their count printed. None excuses a stream's bytes.
The model's other clauses excuse nothing here. A refused flow that lost a packet and still passes every test of `broken_fallback` keeps P4, and is only counted.

| Clause | Case | Evidence required |
|---|---|---|
| `untapped-route` | `not_hidden_*` | The route had left the taps. It also covers a new connection that took such a flow's ports while off the taps, and hears its relay. |
| `gate-wiped` | `died_with_gate` | The gate was being wiped between 1 s before the flow's last packet and 12 s after it, and before its first RST. If its client's tap was cut off in those 12 s, the span lasts until the client's next try: as long after the cut as that took. |
| `cut-off` | `died_cut_off` | In the same span its owner or its gate was cut off, for 2 s in a row between them. |
| `gate-unreachable` | `died_with_link` | In the same span its gate was unplugged, for 2 s or more, and the client was sent a reset before it gave up. |
| `no-successor` | `died_with_no_successor` | In the same span a tap that its client crossed was parted from its owner, for over 4 s. |
| `successor-aborted` | `orphans_aborted` | The flow had changed hands, and its first RST has an ACK flag. |
| `no-answer` | | The segment's tap was cut off or not ready, then or in the second before. Or the relay that got it had failed in the last 0.2 s: the one in the tap's record, and else the flow's last owner. |
| `open-claim` | | No tap had yet been sent an owner notice, no relay had spoken to the client, and the gate was cut off or not ready, then or in the second before the unanswered segment. |
| `lossy-path` | `client_resets_lost` | The RST was seen leaving the client and never passed the censor. The client had resent nothing since the last packet that it was sent, and had acknowledged every byte or was probed by the server later. |
| | `resets_not_taken` | The RST was not behind the client's acknowledgement, and that client's link does lose packets. |
| `reused-ports` | `syns_on_half_open_ports` | The answer came from the old flow's rightful speaker, and the same SYN then got its SYN-ACK. |
| `relay-lost` | `streams_cut_by_crash` | Each end got an error or all its bytes, and no error came before the crash. An application that has its whole answer and has closed is not told that its upload was cut. The relay that crashed had this stream or, if the origin never read its name, had opened a nameless connection meanwhile, and had a flow of this client's that was open between the stream's start and that connection's. |
| `client-lost` | `streams_cut_with_proxy` | The same at both ends, and its own proxy was killed between its start and its first error. |

Two more counts break no promise. `streams_refused` got a SOCKS error before the proxy had accepted a byte. `streams_unfinished` had no error, and still moved 20 s after the run's end.
In `busy-profiles`, which has no fault, either fails the check, unless that user has no gated decoy that could carry a page and the client had said so.
A stream that the client has accepted must not be `lost`, even in `no room`.

## After a crash

Each flow of a crashed relay is judged on whether a successor took it; whether its headers could all come from one Linux
socket; whether the client retransmitted before the successor had spoken; whether it ended in a RST; and whether its close had the
TLS alerts that nine in ten of that decoy's own have. Each user of that relay is timed to the first byte of a stream that began after
the crash, which includes up to 0.2 s of waiting for the next one to begin.

| Target for lone crashes, of which no flow is left out | |
|---|---|
| Flows with no successor, with a break in their headers, or with a close unlike their decoy's | 0 |
| Flows whose client timed out first; that were aborted | 1%; 2% |
| A new stream, p99 | 2 s |

The same figures are printed for the crashes among overlapping faults. Here and in `old_epoch` even a skipped IP ID is a break, unless the flow's own gate or relay was cut off.

## Other promises with a lab test

| Promise | In `tests/lab` |
|---|---|
| Each decoy is taken over with no leak and no gap | `test_takeover.py` |
| With no relay, no gate, no tap, two gates or a wrong key, the client is a plain visitor, and its application gets an error | `test_fallback.py` |
| 50 MB down, 10 MB up, 200 streams and Chromium, with loss, on IPv4 and IPv6 | `test_transfers.py` |
| A full relay keeps its users, and the rest fall back | `test_pressure.py` |
| Streams outlast flows that the censor freezes or resets | `test_pressure.py` |
| Nothing is taken over while a tap is cut off, and streams outlive that. A plain flow that then meets a `held-watch` ([bugs 407](../bugs/open/0407-watch-at-a-cut-off-tap.md) and 14) is an expected failure there, and a violation in every benchmark. | `test_silent_tap.py` |
| Probes, and replayed, raced or altered handshakes, draw the same reaction from ordinary and refracted flows | `test_probes.py` |
| A rolling upgrade and a new key harm no flow and no stream | `test_operations.py` |
| A killed proxy is a reset, and the browser set-up leaks no name | `test_proxy.py` |

The same judges check the [fleet's runs](../../docs/operate/fleet.md).

Some things are not checked from outside. That a fallback got the decoy's own answer is the proxy's word, though the wire shows that every byte came from the decoy. Forged and replayed backplane
messages are left to `tests/wire` and `tests/tap`. That a wiped tap has caught up before it forwards is seen only in that no flow leaks there. Only relays' steady clocks are skewed: the taps read the kernel's own, and all share the time of day.
