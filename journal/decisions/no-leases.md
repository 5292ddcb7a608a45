# Removing leases

Subject: Taps

## Problem

[Leases](tap-leases.md) let relays go on without a silent tap. That tap then could not tell a refracted flow from an ordinary one, so it *fenced* both.
Of P1, P3 and handoffs beside a silent tap, any two can hold. Leases gave up P3, which says that an untagged flow is never dropped, to avoid refused handoffs, which P4 allows. That was the wrong way round.

- The last two promise checks of 0.5.0 held 1,227 flows at fences: 247 ordinary and 980 refused ones.
- In the simulator, under all faults, fences stalled 18 of 13,953 ordinary flows. With routes that moved 25 times a second beside a cut, they stalled 246 of 2,740.
- They did not keep P1 either: bugs [651](../bugs/fixed/0651-clock-stands-still.md), [652](../bugs/fixed/0652-same-numbers.md) and [970](../bugs/fixed/0970-returning-tap-missed-a-relay.md).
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

A silent tap stops its group's handoffs until it returns or is removed ([bug 121](../bugs/fixed/0121-slow-tap-stops-handoffs.md)), where leases had them back in 2 s. Open streams wait meanwhile, and new ones fail.

One of five taps was cut off in a lab with four clients: two with an open chat, one that kept trying for pages, and an idle one. These are the seconds from the cure to their next answer, in one run each.

| Outage | Cure | Chats | Pages |
|---|---|---|---|
| About 20 s, at 4b79ae83 | It returns | 1.4; 1.5 | 2.6; 1.1 |
| | `tap remove` | 2.4; 1.3 | 2.1; 1.2 |
| About 100 s, at 99b2ebf8 | It returns | 6.1; 21.7 | 3.8; 1.5 |
| | `tap remove` | 18.4; 14.9 | 1.7; 1.8 |

The aim was 5 s, which chats miss after a long outage. By reading, that is because a client then keeps its probes within the idle budget.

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

Both were tried on three taps and two relays of 0.5.0 that held leases. After the new `refractctl apply`, the relays and then the taps were replaced in turn. A page loaded after each step, and a chat outlived all three taps' upgrades.
With `apply` left out and one tap upgraded first, that tap was not ready. Cut off, it was left out by no relay, and no flow was taken over. `apply` then brought service back.

## The promise check without leases

These ran at 99b2ebf8 on a busy machine, with 13 clients. None had a leak on a tapped route, a harmed ordinary flow or a wrong byte.

| Part and seed | Cores | Cases |
|---|---|---|
| `taps`, 60417 | 4 | 2 `silent_cut`, 3 `long_wait` |
| `overlapping`, 60418 | 4 | 1 `long_wait` |
| `taps`, 60418 | 2 | 4 `long_wait`, not read |
| `overlapping`, 60417 | 2 | 20 `died_without_cause`, 2 `unwatched`, 28 `lost`, 470 `broken_fallback`, 2,070 `silent_cut`, 21 `long_wait` |

The cases of the first two are bug 314. The `long_wait` were slow uploads of the user with one decoy. The `silent_cut` were downloads of a user whose only working decoy was `photos`, which carried 3 KB of each in 300 s; that client said `no room`.

The last lab was starved, so that faults meant for a second lasted for 5 to 28 s. It has not been run again on enough cores.

| Case | Cause |
|---|---|
| `died_without_cause` | In 18, the owner crashed while the gate's daemon was down for 7 s or more, so nobody offered the orphan in time. The clause `no-successor` says so, but the lab's judge grants it only for a cut between one tap and one relay. Two were not read to the end. |
| `unwatched` | The lab records a cut at the time when it asks for it. The tap's capture shows that this one began 0.55 s later, which was 0.2 s after both tags. Watches are not captured. |
| `lost` | 13 were read. Each one's relay had been cut off for over 7 s, which a client takes for a crash. |
| The others | Not traced. 447 of the `broken_fallback` had no packet lost or added. |
