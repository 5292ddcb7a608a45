# A warden for a lost tap

Subject: Taps

**This is a design. No warden is built.** The [model](#the-model) checks it, and the [routed lab](routed-lab.md) has the figures that it must beat.

## Problem

While one tap is dead, cut off or slow, its route group has no handoffs: an eighth of all users, until a person acts. Relays cannot do without that tap, since a route may move a flow onto it.
[Leases](no-leases.md) tried, and dropped ordinary packets. But if the link is *held* closed, no route can move there, and the tap need know nothing.

## The design

Each route group has one warden, with no disk and no flow table. If it is absent or dead, all is as it is now.

1. **Notice.** Most shards have named a tap as silent or late for 1 s, while another tap serves.
2. **Close.** The warden asks a hook that the carrier owns. The hook drains the link, filters all its routes, saves that, and checks the forwarding table. Orders take effect in turn. It drains no second healthy link, and never the last.
3. **Stand in.** Shards send each watch to the warden too. Its answer counts as that tap's, if the link was closed before the flow's SYN. That is as if the tap had stored the watch and then been wiped, which the rules already bear.
4. **No false witness.** A tap is a witness for a wiped one only while the warden says that its link is in use.
5. **Return.** After 2 s of health the warden stops answering, and *recalls* the tap: it must catch up as if wiped. The link opens when it is ready, or at once if another link is missing.
6. **The carrier has the last word.** With no other link left, it stops the warden and takes the link back. That link then counts as untapped for the flows that its tap has missed.
7. **The hook owns up.** It reports such a link as taken back, not as open, until the restarted warden has recalled its tap.

Step 7 came from the model. Without it the restarted warden reads "open" and vouches for the tap. A wiped tap then catches up from it, and lets a decoy through on a link that the carrier never touched. So the hook has three answers, not two.

## A first trial

A rough warden, on an earlier rig with two BIRD routers and IPv4 only, resumed handoffs within 2.4 s of each kind of fault, and its slowest page took 6.6 s. No decoy was heard. That code is not in the repository.

| Weaker variant | Result there |
|---|---|
| Believe the router that a link is down, and do not hold it | 2 flows heard the decoy when the link was mended first |
| An order that a router's restart forgets | 1 flow |
| Only lower the link's preference (RFC 8326) | 11 flows, when the other links failed |
| Open a link only once its tap has caught up; no step 6 | 42% of ordinary datagrams were lost under overlapping faults |

One double fault gets worse: a living tap is cut off, and the group's other links then fail. Either all traffic stops, or the carrier takes the link back and decoys are heard; 4 to 19 flows were. A second way to the backplane makes that rare.
A bypass switch fails open, a standby doubles the taps and can be lost too, and a hook that runs `tap remove` has no safe return.

## The model

`model/warden.pml` adds the warden and the router to the handoff's model. The warden may close the link at any time and any number of times, whether or not its tap is lost. The router obeys as late as it likes, the warden restarts, and the carrier takes the link back at any time.
`model/warden_rules.pml` has 14 safeguards, and leaving out any one fails the search. One of them is step 6's clause, which shows that the model does reach the leak that it excuses.

| Search | States | Result |
|---|---|---|
| No loss of memory (the tests) | 7.7 million | No error |
| One loss | 75 million | No error |
| Two losses, with `-DBRIEF`: no flow ends or has a successor | 59 million | No error |
| Two losses, whole | 265 million | No error, in 33 minutes and 12 GB |
| The gate's own link; no loss | 5.3 million | No error |
| Two links, with `-DLINKS=6 -DBRIEF`; no loss | Stopped at 117 million | **Not searched to the end.** No error so far |

All store states as hashes, so there is a slight chance that one is missed. Clearing a relay's answers once it can no longer claim cut the first search from 19 million states.
Depth first, most missing safeguards were not found in a minute. Breadth first, with `-DBRIEF`, all 14 take 70 s together.

**What it assumes.** A tap knows at once whether the warden vouches for another, and is recalled at once. The warden knows exactly whether a flow began after the closing. The program needs margins of time for these three, and the simulator must check them.
Links do not fail in the model, so it says nothing of how much ordinary traffic is lost. It has one flow, and no back-off from a tap that flaps.
