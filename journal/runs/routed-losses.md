# Where the routed lab loses ordinary packets

Subject: Taps

The promise check's `routed` part lost more ordinary datagrams with a [warden](../decisions/warden.md) than with none. So each lost datagram was laid beside the faults and the hook's log.
Each run had four users for 160 s and 2,000 datagrams a second, on two cores of a busy machine, and was made once. Losses during a router's restart are left out.

| Datagrams lost (handoffs) | Seed 1 | Seed 2 |
|---|---|---|
| Before: no warden | 542 | 1,053 (795) |
| Before: a warden | 694 | 1,107 (1,386) |
| After: no warden | 531 (749) | 951 (876) |
| After: a warden | 597 (1,217) | 1,003 (1,448) |
| After, with no grace before a drain | 345 (1,399) | 304 (1,528) |

All of them fell within 0.33 s of a tap's death. No drain, return or take-back lost one.

## Causes

- **A death beside a drained link** happened once, in seed 1: 249 datagrams against 184. That is all of that seed's excess, and is [bug 3620](../bugs/open/3620-a-death-beside-a-drained-link.md).
- **Chance.** In seed 2 no tap died beside a drained link, and the warden acts only 1 s after a death. So its 5% is the phase of BFD. Two runs of that seed with no warden differ by 10%.
- **The lab.** A loss of power cost 2 datagrams, or 81 to 239. Linux reports a veth's lost carrier at once only if its two ends have different indexes, and otherwise once a second for the whole machine. The routers plug their cables in parallel, so the indexes met by chance. They no longer can.

A fresh seed, 7315, then went through the whole benchmark: 1,573 against 1,353, with no violation. Three taps died beside a drained link, and in a repeat each lost about 250 where a lone death lost 170.
Nine datagrams of that run were lost over 1 s after a fault began. Their times were not kept, as they now are. In the repeat none was, though one `hang` took 0.5 s to bite.

A first guess was that a take-back leaves a gap. None did.

## Attempts

| Change | Result | |
|---|---|---|
| A link returns after 0.5 s, not 2, while its group waits | No datagram saved, since the death came while the drained tap was still cut off. In the simulator, a second cut-off tap is drained within 2 s of the first one's repair | Kept |
| `Link::kGrace = 0s`: drain about 0.2 s after a tap falls silent | Below the bar on both seeds, with one more closing in each | Dropped |

The second looks better than it is. The lab's `hang` cuts the backplane 0.2 s before forwarding stops, so the warden had moved one direction before the tap died. The other direction gained little, since no withdrawal crosses a dead link.
It also races BFD with a BIRD of a few routes, which a router with a full table would not do. And it would move a carrier's traffic at every silence of 80 ms, such as a bond's change of ways.

Not built: close the link only to decoys' packets, by routing on their source. Other traffic would then stay where it is, but the router would need the list of decoys.

## Also found

When the other router restarted, a closed link's sessions came up first, and the hook took it back. Decoys could have been heard. The hook now waits for 10 s after all links were down together, as it did after its own router's start.
One run had [a false alarm](../bugs/open/3880-a-routers-restart-ends-a-handshake.md), and seed 2 has [bug 3621](../bugs/open/3621-no-reset-while-two-taps-hang.md).
