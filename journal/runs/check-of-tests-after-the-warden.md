# A check of the tests that changed with the warden, queues and long connections

Subject: Testing

A model that wrote none of the code read every change to an existing test, judge, classifier or workload since `1f7e10b9`. It then read the new code against what that relies on.

## Weakened, and now strict again

The product passes each of these. The two tests of the warden's clauses fail with the judge as it was.

| Check | What had been eased | Now |
|---|---|---|
| `lacked_a_tap` in the promise check | It was to count from a flow's last SYN, but took any repeated segment before the tag for one. A repeated hello thus excused a handoff whose SYN had crossed the silent tap | The checker reports the last SYN itself |
| `is_not_hidden` | A link that was taken back excused every flow on it, even one whose entry the tap held | Only flows whose last SYN followed the closing, or that the tap has had 10 s to forget |
| `lab/censor.py` | Five tests that counted every packet no longer saw a search for a NAT64 by a client that has IPv4 | The search is left out only over IPv6 |
| `Voice.MayCloseBefore…` | Over 4 of 160 flows, where it had been 4 of 40 | Over 16. It gets 19 |
| `Overload.NothingLeaks…` | Twice the users under the same floor of bytes | Twice the floor |
| `AShortRequestThatHalfCloses…` | Any flow within 1 s counted, which a listener's turn could supply | The flow starts within 20 ms |
| `NorDoesOneOnALongerPath…` | An exact time became "over 29 ms" | Exactly 34 ms |
| `AQueueOnTheLongerOfTwoPaths…`, `AQueuedFlowDoesNotSpeedUp…` | Each had lost its last case | Both are back, with the new rule's times |
| `Safeguard.IsNeeded` | The planted fault may show on any of five seeds, but the sound warden ran on one | It also runs on each seed that the fault needs |
| `Shares.KeepTheirIds` | Pinned to version 5, so nothing held the newest version's ids | Version 7 is pinned too |
| `Bundle.IsFoundInACopiedMessage` | The same bundle twice was no longer tried | It must be found |

The product was not changed for any of them.

The routed part then ran once with the narrower clauses: seed 5, four users, 100 s, on three cores of a busy machine. It had 939 handoffs and no leak, and it failed:

| Count | What | Outcome |
|---|---|---|
| 8 | `unwatched` | The judge's error. Each SYN came at least 0.26 s after the hook had closed the link. A later change dates a closing from when the routes may first have left. That doubt favours the product, but only with a warden, and the record was not judged again |
| 4 | `unanswered`, while two taps were lost and the third was slow | Like [bug 3621](../bugs/open/3621-no-reset-while-two-taps-hang.md) |
| 3 | `harmed` | [Bug 3722](../bugs/fixed/3722-ordinary-packets-lost-as-a-link-opens.md) |
| 1 | `header_break` | [Bug 3721](../bugs/fixed/3721-an-owner-acknowledged-less-than-its-decoy.md) |
| 1,082 | Ordinary datagrams lost, against 922 with no warden | Bug 3620 |

8499f18f then eased `lacked_a_tap` again, after a false alarm in one run of seven. A model that had not written it read that too. It dates a closed link from the earliest moment at which its routes can have left, since a busy machine reads them up to 0.3 s late.
A warden that answered too early by less than that would pass this clause. A decoy that was heard for it would still fail the check, and the simulator's judge has exact times.

## Changed with the product

| Tests | What users lose |
|---|---|
| Three of `spending_test`: a pause of 4.5 s for 1.5, and 12 to 15 visits a minute for 30 to 45 | After 20 s of silence a push can be 4.6 s late, not 2. `LightUse` holds the quicker rule for the time before that |
| `distances_test`: jitter of 750 µs for 3 ms, with tolerances scaled alike | Wider jitter is now taken for a queue. Where taps have no readings of one, such a flow is steadier than a real one |
| `too_soon_test`, and two deleted tests of a flow's own queue | A flow that met a queue in its handshake never speeds up, as a real one does. That is bug 3420, whose expected failure is now in `queues_test` |
| The `untapped-route` clause, in both judges | With a warden, decoys can be heard on a link that the carrier takes back |
| `harmed`, only in the routed part | Ordinary packets are lost on a dead link until routes leave it. The part bounds that by a run with no warden, whose own violations it does not judge |

## As strict, or stricter

- The promise check now counts every lookup but one, where it had counted none. The simulator's judge gains `judge_entries`.
- `TightBudget` allows 71 to 98% of its budget, against 70 to 100%. `demand_test` scales a bound with its quantity.
- `tcp/queue_test` keeps both its cases, and gains two. Bug 1507's expected failure gave way to `WindowUpdates.*`.
- The classifier's features, models, limits and pool of 20 are unchanged. Counts, bursts and surveyed sites are options. The lab's older shape of queues is the same function.
- The page model charges for repeated packets. Its Chromium no longer rations images, like the launcher's, so its older figures are of another browser.
- The rest renames calls, follows new texts and charts, or waits longer for a lab to rest.

## To keep in mind

- `lab.classifier.offline` drops Chromium's records of 30 bytes from real visits. Its scores thus say nothing of window updates, and are not comparable with earlier ones. Only the whole classifier sees those.
- `./run bench lost_tap` now has a warden by default, which a station has not. `--warden none` is the former workload.
- `--against` with `--counts` gives counts to one arm only.
- The warden's own test of a drain went from a handoff within 2 s to 5 s, and from an open link within 10 s to 15, with a drain of 8 s for 5. It stays so, and the figure of 2 s rests on `bench lost_tap`.

## The code, against what it relies on

| What | Read | Found |
|---|---|---|
| BIRD | `nest/proto.c`, `doc/reply_codes`, and 2.0.12's own replies | [Bug 3720](../bugs/fixed/3720-a-deleted-session-stopped-the-hook.md), fixed. An order also cancels a `configure timeout`. A filter's name may have 64 characters. The neighbour must be told to honour RFC 8326, and the lab's is not. The guide now says these |
| cgo | `cmd/cgo/doc.go` of Go 1.19 | No mismatch. C keeps only a `cgo.Handle` and its own memory, which is zeroed before Go stores pointers in it. No test runs with `cgocheck=2` |
| RFC 6455 | Section 5.5.3 as libraries quote it; the framing from memory | Masks, lengths, keys and close codes are right. The RFC does not say that servers must ignore a Pong, as the docs had it. A plain visit answers a Ping only when a recorded frame has room, and a Close only if its recorded ending has one, since nothing may change a visit |
| Chromium | Its switches, `mapped_host_resolver.cc`, `http_stream_factory_job.cc`, and the strings of version 156 | The flags exist, but for `--force-webrtc-ip-handling-policy`, whose twin without `force-` does. Chromium opens a WebSocket over HTTP/2 where a site offers that, and the learner refuses such a connection. The docs now say so |
| libqrencode | `qrencode.c` | No mismatch. Capitals are lowered again wherever a link is read |

The local page's guards hold, as read:

| Against | Why |
|---|---|
| Other origins | The secret path, `Sec-Fetch-Site`, and an exact `Origin` for each POST. A GET changes no setting |
| DNS rebinding | `Host` must be the bound address |
| Other accounts | The kernel names the socket's owner, and a closed socket, which it calls root's, is refused. On Windows there is only the secret |
| Detection | A random address, a reset with no byte, and no handler for links. The proxy's port can still be found, as the guide says |
| Markup | Only `textContent` is set, under a policy that requires trusted types. The paste box has no spelling check, which could send its text away |

## The last changes

A third model read the stricter tests above, and found none of them looser for the change. It also read `test_a_hundred_runs_leave_nothing_behind`, which now counts after 20 runs, since Go's own warm-up took 170 of its 200 KB.
The bound is the same, but in Go a leak of up to 1.2 KB a run now passes, where 0.3 did. One that ends within 20 runs goes unseen.
