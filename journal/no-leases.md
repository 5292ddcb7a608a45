# Removing leases

## Problem

[Leases](tap-leases.md) let relays go on without a silent tap. That tap then could not tell a refracted flow from an ordinary one, so it *fenced* both.
Of P1, P3 and handoffs beside a silent tap, any two can hold. Leases gave up P3, which says that an untagged flow is never dropped, to avoid refused handoffs, which P4 allows. That was the wrong way round.

- The last two promise checks of 0.5.0 held 1,227 flows at fences: 247 ordinary and 980 refused ones.
- In the simulator, under all faults, fences stalled 18 of 13,953 ordinary flows. With routes that moved 25 times a second beside a cut, they stalled 246 of 2,740.
- They did not keep P1 either: bugs [651](bug-651-clock-stands-still.md), [652](bug-652-same-numbers.md) and [970](bug-970-returning-tap-missed-a-relay.md).
- Testers (models) found six more bugs in them: 971 to 974, 981 and 993.

## Options

| Option | Result |
|---|---|
| Mend each bug | The drops are the design, and 651 and 652 have proofs that no fix exists. |
| A narrower fence | [Three were tried](tap-leases.md#a-narrower-fence), and each lets the decoy be heard. |
| Keep them behind the operator's statement | They were, and the guide advised it. The lab turned them on, so the promise check never tested the default. |
| **Every tap of the group stores the watch, or the flow stays plain** | Kept. A tap that has its memory has no doubt about an untagged flow. |

**f41f8b92 (0.5.0) is the last commit that has leases whole,** with their models and judges. 327a021c took them out of `refractctl`, and "Remove leases and fences" out of the rest.

## Cost

A silent tap stops its group's handoffs until it returns or is removed ([bug 121](bug-121-slow-tap-stops-handoffs.md)), where leases had them back in 2 s. Open streams wait meanwhile, and new ones fail.

## What stayed

- A tap that starts empty still holds back connections that it has not seen begin (bug 33). Its notes fear only earlier connections, so they have lost a field.
- The rules for a relay whose clock stood still, and for a slow tap's strays, which need no lease to matter.
- The offer's bit for a repeated SYN. No relay reads it now, and it can go with the next change of that format.
- The backplane's version. Pings and pongs keep their sizes, and the roster is that of 0.5.0 with leases off.

## Upgrade

No relay of 0.5.0 can leave out a tap that no longer fences, in whatever order nodes are upgraded.

1. The pinned state has a new layout, so an upgraded tap starts empty, and holds back until it has caught up.
2. It catches up only from nodes with its own roster. A node of 0.5.0 has that only once its leases are off.
3. Its pongs have zero where 0.5.0 reads "needs a lease", and no old tap gives its word against such a peer.

So an operator who leaves leases on loses service until they are off, and nothing else.
