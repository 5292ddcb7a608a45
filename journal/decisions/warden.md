# A warden for a lost tap

Subject: Taps

[warden.md](../../docs/operate/warden.md) says what it does and has its figures. This file says why.

## Problem

While one tap was dead, cut off or slow, its route group had no handoffs: an eighth of all users, until a person acted. Relays cannot do without that tap, since a route may move a flow onto it.
[Leases](no-leases.md) tried, and dropped ordinary packets. But if the link is *held* closed, no route can move there, and the tap need know nothing.

A bypass switch fails open, a standby doubles the taps and can be lost too, and a hook that runs `tap remove` has no safe return.

## A first trial

A rough warden, on an earlier rig with two BIRD routers and IPv4 only, resumed handoffs within 2.4 s, and its slowest page took 6.6 s. That code is not in the repository.

| Weaker variant | Result there |
|---|---|
| Believe the router that a link is down, and do not hold it | 2 flows heard the decoy when the link was mended first |
| An order that a router's restart forgets | 1 flow |
| Only lower the link's preference (RFC 8326) | 11 flows, when the other links failed |
| Open a link only once its tap has caught up, and never take one back | 42% of ordinary datagrams were lost under overlapping faults |

One double fault gets worse: a living tap is cut off, and the group's other links then fail. Either all traffic stops, or the carrier takes the link back and decoys are heard; 4 to 19 flows were. So a working link is drained only if its tap has a second way to the backplane.

## What changed when it was built

| The trial | The program | Why |
|---|---|---|
| The hook has two answers | It also says `taken-back` | Found by the model. A restarted warden read "open" and vouched for the tap. A wiped tap caught up from it, and let a decoy through on a link that the carrier never touched |
| The warden runs a command for each order | The hook is the carrier's own process, on one connection | Orders cannot overtake each other, and hanging up stops the warden's answers. The warden needs no right on the router |
| Only the warden vouches for a witness | Half of the relays do too, and the warden answers only once most relays doubt the tap | With a dead warden no wiped tap had a witness, which was worse than having no warden |
| The asker holds the warden's word | The witness does, dated on its own clock | A word that was delayed would otherwise outlive a closing |
| A stand-in names the flow and a time | It names neither, and says for how long the link has been closed | No clocks need agree, and the warden learns of no user |
| A second way is a second address | It is a Linux bond | The data path and the formats stay as they were |

The simulator found one bug that the model, with its one flow, could not. A tap behind a closed link still held an older flow on the same ports. It answered `Own` with "taken", and the relay killed a good flow. A doubted tap's refusal is now passed over.

The hook was read against BIRD 2.0.12's manual and sources. That showed that each `configure` replaces what `configure undo` returns to, and that a change of filter restarts a session without route refresh. It checks each channel's filters by name, since a session that lacked them would stay open unseen.

## The model

`model/warden.pml` adds the warden and the router to the handoff's model. The warden may close the link at any time and any number of times, whether or not its tap is lost. The router obeys as late as it likes, the warden restarts, and the carrier takes the link back at any time.
`model/warden_rules.pml` has 15 safeguards, and leaving out any one fails the search. One of them is the clause for a link that was taken back, which shows that the model does reach the leak that it excuses.

The tests search it with no loss of memory. Of these longer searches, only one loss and two losses, whole, were repeated after it gained the relays' word for a witness:

| Search | States | Result |
|---|---|---|
| One loss | 111 million | No error |
| Two losses, with `-DBRIEF`: no flow ends or has a successor | 59 million | No error |
| Two losses, whole | 388 million | No error, in about an hour of one core and 14 GB |
| The gate's own link; no loss | 5.3 million | No error |
| Two links, with `-DLINKS=6 -DBRIEF`; no loss | Stopped at 117 million | **Not searched to the end.** No error so far |

All store states as hashes, so there is a slight chance that one is missed. Depth first, most missing safeguards were not found in a minute. Breadth first, with `-DBRIEF`, they take about 70 s together.

**What it assumes.** A tap is recalled at once, and the warden knows exactly whether a flow began after the closing. The program has margins of time for these, which the simulator checks.
Links do not fail in the model, so it says nothing of how much ordinary traffic is lost. It has one flow, and no back-off from a tap that flaps.

## The simulator

It runs the real warden against a simulated hook. Ten stories each take one safeguard of the warden or the hook away, and the judge must object. Besides listening for decoys, the judge reads the taps' tables, so it need not wait for a route to show a missing flow.

Two campaigns, of 150 and 86 runs, with faults of taps, relays, wardens and hooks had 130,407 handoffs and 588 closings. Decoys were heard only on links that had been taken back.
Each met bug 13 nine times. The first also had one successor's abort, one stall whose gate had lost its link, which was not traced, and seven reports that were the judge's own error in dating a take-back.
