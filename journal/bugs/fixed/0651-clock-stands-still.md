# Bug 651: a lease outlasts a clock that stands still

**It ended with the [removal of leases](../../decisions/no-leases.md).** All but the tests below describes 0.5.0.

**Found by** a reviewer (a model) who read the [leases](../../decisions/tap-leases.md). It needs a tap that may be left out.

**How it shows.** A tap stops with its clock, and is left out. It wakes with up to 1.5 s of lease, and passes the decoys of flows that were taken over meanwhile.
It notes them too, so its fence passes them later. Worse, the next lease came within 0.9 s, before the old one had run out, so the tap saw no gap and never caught up. A relay that stops so wakes with a word that has run out. A tap that was waited for had neither fault.

**Mended for a suspended machine.** XDP and both daemons read the boot-time clock, which counts a suspension, so the node wakes as from a cut. The client keeps the monotonic one, by which it notices a sleep.
No machine was suspended to try this. `tests/lab/test_leases.py` passed once under `unshare --time --monotonic -1000 --fork`, where mixing the two clocks would show.
A machine that times its sleep by the battery clock can be a second off, which is more than a lease's margin.

**Mended for a relay, however its clock stops.** A word now runs out by the taps' clocks too. Each pong bounds how far that tap's clock is ahead. If a later pong or reply to a watch is stamped beyond that bound,
the relay has missed so much time, and takes it off every word. No claim is made before each tap whose word it needs has replied, so no stale word is ever used. The relay also drops its older measurements of that tap's clock at once, where they had misled it for a second.

The simulator then found a second way (seeds 720060 and 720181 at 4e262d44). Such a relay gives its flows' ages too low, so the release of an old flow displaced the entry of a later one on the same ports, at every tap.
A tap that has caught up hears of each later flow by its watch first. So it now takes any other notice for an earlier flow's, whatever its age.

**Mended for a tap, from the first ping on.** A shard that has a majority's word against a tap names that tap's generation in its pings, and goes on doing so. A tap that still has a lease under this generation has slept through its end.
It gives the lease up, takes no grant that it asked for earlier, and is fenced until it has caught up. No clock is read for that, and with sound clocks it never happens. Each shard pings a silent tap every 15 ms.

`model/stopped_clock.pml` searches both, with clocks that stand for any time. Each of its five switches fails it.

| Lead that lost | Why |
|---|---|
| The tap takes a jump in a peer's stamps for a gap | A relay that is paused between stamping a ping and sending it shows the same jump, and would fence every tap. |
| The relay drops all words at any such stamp | A busy shard reads its clock before a batch, so stamps are often a little beyond. Taking off just the excess costs nothing then. |

## What is left, and why no fix exists

A decoy's packet that reaches the woken tap before any shard's ping is heard. Its route must be on a link that was dark for over 1.6 s.

Take two runs. In one the tap is paused with its clock, is left out, wakes, and gets a packet of a flow that was taken over meanwhile. In the other nothing fails, and an ordinary connection's route moves onto the tap with the same packet.
The tap's memory, its clock and the packet are the same bit for bit, so it does the same in both.

| It | Then |
|---|---|
| Passes the packet | The first run breaks P1. This is the bug. |
| Drops it | The second breaks P3 with no fault at all. |
| Holds it while it asks a peer | The second has an untagged packet wait for a check, which no tap may do. |

So the other nodes would have to prevent the first run. But they get the same from a paused tap as from a dead one: nothing. To wait for the one is to wait for both, which is the default rule, and is what an operator who cannot rule out such pauses must keep.
Nor can they make the decoy mute: even one that has been reset answers each client's packet that crosses this tap ([`held_finished.pml`](../../decisions/tap-leases.md#a-narrower-fence)).

The woken tap also takes its older entries for younger than they are. If a flow's ports were last used just before the pause, it refuses that flow's notice, so the flow dies and has no entry there. The simulator, which reuses ports on purpose, showed one such death.

Only a clock outside the paused machine would tell the runs apart. A card that is passed through has one, and Linux 6.3 lets XDP read its stamp for some drivers. Virtual cards have none, so that was not built.

**Tests.** `SilentTap.LetsNoDecoyBeHeardAfterItsClockStoodStill`, `SilentTap.ARelayWhoseClockStoodStillDisplacesNoLaterFlow` and `SilentTap.MayBePausedWithItsClock`.
