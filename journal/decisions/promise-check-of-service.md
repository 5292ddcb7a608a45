# The promise check learns to judge service

Subject: Testing

**Problem.** Testers (models) found bugs 900 to 993 in a release whose promise check had shown almost none of them. It sent only SOCKS streams to one name, its longest fault lasted 10 s, and it never looked at a node after the load.
It also used a persona and tables that are not the shipped ones.

**Choice.** Eight [further parts](../../docs/design/promises.md), beside the old ones. Those keep their seeds' streams and faults, so earlier failures can still be repeated.

| Question | Chosen | What lost, and why |
|---|---|---|
| Who decides that a wait was too long? | Ends log each wait of a minute, and outwait the run's outages. The judge subtracts those that bear on that stream | A longer patience for all would excuse users whom no outage touched |
| A destination behind a dead uplink | Its own TCP gives up after 50 s, in `egress` only | To excuse its wait would bend the rule of 60 s for a fault that leaves client and relay in touch. The price: delivery after a lasting outage is not checked here |
| A node's first state | Its gauges before the load, with flows and tunnels at 0 | The plain sample counted the flows that clients open at their start, and called every idle relay `stuck` |
| The order of `egress` | A lasting outage comes first | A brief one drove all users off that relay, so the lasting one met nobody. A part now fails if its fault met no stream |
| Chromium and full tables | One part | Its visitors are real browsers, and each tap takes 3.5 GB |

## The old rules, checked

A developer (a model) who had not written them read them against the rule of 60 s.

| Rule | What was wrong | Now |
|---|---|---|
| A killed client's destination | Any reset before the horizon excused its wait | Only one 900 to 922 s after the kill does, or one at its relay's crash. A reset by shedding is a `silent_cut` |
| A connection that never got its first byte | Its wait was not judged | It is a `silent_cut`, unless some client was killed or cut off meanwhile |
| `direct` | It [could not fail](../bugs/fixed/1540-the-check-could-not-see-a-direct-dial.md) | The censor counts |
| `no-successor` | It was granted only for a cut | Also if the owner crashed, and the gate's daemon was away from at most 1 s after that until 3.6 s after. The clause always said so |
| `unwatched` | A cut counted from when it was asked for | The lab also logs when a change surely held. In between, either state may have |
| `lossy-path` | No fault took a client offline | It covers a flow that was open, and had not stalled, when its own client went offline |
| `relay-lost` | No fault took an uplink | It covers an error over 20 s into an outage of that stream's relay's uplink |

One old allowance stays: where streams end in varied ways, a destination may wait 80 s while its program still receives.

## Seed 60417

On two cores, `overlapping` 60417 had [2,600 violations](../runs/leads-after-050.md#seed-60417-without-leases). On six, at 4f64d008 and under the old judges, it had none in 11,239 handoffs and 29,908 streams.
The links were 2 ms late at p99, and the cores under half busy when sampled. Its one tell was [the checker's](../bugs/fixed/1542-detoured-packets-lose-their-mark.md).

## Runs

Up to six labs shared six cores, so most had fewer clients or seconds than a whole check gives them. `direct` 2, `http` 3 and `outages` 1 still had the wrong first state, and ended with every gauge empty.

| Part, seed | Clients | Handoffs; streams; associations | Found |
|---|---|---|---|
| `direct` 2 | 2 | 289; 937; 0 | [Bug 1541](../bugs/fixed/1541-a-kill-in-a-dial-is-a-clean-end.md) |
| `direct` 12, after that fix | 13 | 2,616; 10,359; 0 | Nothing |
| `http` 3 | 2 | 326; 896; 0 | Nothing |
| `http` 13 | 13 | 3,939; 10,751; 0 | Nothing |
| `udp` 18 | 13 | 2,002; 8,208; 143 | One `long_wait`, as in bug 314 |
| `udp` 8 | 2 | 246; 933; 16 | Nothing |
| `defaults` 9 | 2 | 439; 802; 12 | Nothing |
| `outages` 1 | 3 | 873; 4,066; 58 | Nothing |
| `outages` 11 | 13 | 3,777; 17,458; 252 | Of the narrow user only: 76 `silent_cut` are [bug 1547](../bugs/fixed/1547-small-streams-wait-after-an-outage.md), and 5 `long_wait` that or bug 314. Its log showed [bug 1548](../bugs/fixed/1548-an-outage-was-taken-for-a-ban.md) |
| `overload` 17 | 13 | 1,114; 6,720; 114 | 4 `long_wait` of the narrow user, whose uploads moved: bug 314 |
| `overload` 7 | 3 | 314; 1,627; 28 | Nothing |
| `crowd` 6 | 9 | 507; 3,037; 62 | 20 `silent_cut`, 4 `long_wait` and 1 `swallowed` are [bug 1545](../bugs/open/1545-a-crowd-starves-a-narrow-user.md). One more `long_wait` is bug 314 |
| `egress` 15 | 13 | 5,830; 18,040; 324 | 17 `died_without_cause`, all within 3 s in which other work had stalled the links for over 2 s. Eight were `spoke_after_reset` too, which is bug 1544 |
| `egress` 15, with no such stall | 13 | 4,931; 17,736; 325 | Nothing |
| `ends` 4 | 3 | 609; 1,230; 0 | Nothing, under the stricter rule for killed clients |

## All eight at full size

`--labs 2 --seed 582019 --part crowd outages overload udp egress http direct defaults` ran at 0c79bfe6, with six cores for each lab on a busy machine, whose links once stood for up to 8 s.
It had 24,842 handoffs and 88,834 streams, and no leak, wrong byte, lost stream, harmed ordinary flow or odd packet. It failed by waits.

| Cases | Where | Cause |
|---|---|---|
| 14 `long_wait` | `defaults`, `egress`, `outages`, `overload`, `udp` | All of the narrow user, whose uploads moved: bug 314 |
| 4 `long_wait`, 3 `silent_cut` | `crowd` | Large transfers that wait for turns: bugs 1523 and 1530. After those were eased the seed had 2 and 4, and 47 untraced refusals |
| 1 `silent_cut` | `direct` | A direct stream had all its bytes and no reset, with no fault near. No capture was kept. It fits a reset that the link lost, as in [bug 1841](../bugs/fixed/1841-a-test-waits-for-a-lost-reset.md), where plain TCP waits too |
