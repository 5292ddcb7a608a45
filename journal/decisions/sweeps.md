# Sweeping faults over the steps of a handoff

Subject: Testing

## Problem

Lab tests failed now and then on races that last for one step of a handoff: bug 407 about once in 20 runs. The simulator's random campaigns aim half their faults at a step, but which step, node and length they hit is
chance too. And its tests pinned random seeds, which any change to a core reshuffles, so that they then guarded nothing or failed for no reason.

## Design

A script fixes the routes, and lists faults that begin just before the nth arrival of a packet or message. A run without the faults lists the arrivals. No dice are drawn for the script before it begins, so both runs are the same until then.

A cut in a script also loses what is under way. Without that no step lost just the claim, and bug 14 showed on only some seeds.

Expected failures go by evidence and by sweep, not by step number. A client opens several flows at once, so a fault before one flow's step meets others at other steps.

| Version | Runs of one sweep | Flows in a run | Time of a run, release build on a shared core |
|---|---|---|---|
| The campaign's user, and every arrival | 71 | 30 | 110 ms for a loss |
| One small stream, and a burst of like packets as one step | 39 | 37 | 150 ms for a cut of 6 s |
| **And flows 200 ms apart, and small tables** | 39 | 18 | 115 ms for that cut |

The profile is flat after that: the largest part, 12%, is the taps' walk over their table of peers. All 61 sweeps take 160 s of one core, and about seven times as long under ASan.
A first list had 83. It lost the third tap's rarer faults, and the relay's beside a lone tap; all of those had passed.

## What they found

- No single fault breaks a promise at any step, but a lone tap's loss of memory between its grant and the owner's notice. That is `late-owner` ([bug 13](../bugs/open/0013-late-owner-and-held-watch.md)), at two steps.
- A cut of 35 s with a move of the routes shows bugs [407](../bugs/open/0407-watch-at-a-cut-off-tap.md), [14](../bugs/open/0014-open-claim.md) and [336](../bugs/open/0336-old-socket-behind-a-cut-tap.md), and nothing else. With a cut of 6 s every flow gets its page.
- The judge took a refused flow for served once its handshake was done, even if the client then left after 30 s of silence. It no longer does.

**Not swept.** Two faults at two steps; a flow that is refused with no fault; and races inside a tap, which passes a packet in no time here.
