# Bug 33: ordinary packets are lost at a tap that has no power or is catching up (open)

**Found by** the design's own fault model, and for cards by reading their drivers.

**How it shows.** A tap without power takes its link down. One that starts empty drops listed decoys' packets of connections that began before, until it knows which flows are owned. A frame over a page or over the other port's MTU is lost, and bnxt closes its port at each start of the daemon.

**Cause.** The tap is in line, and its flows are not on disk. To put them there would add a synchronous write to every handoff, and store users' addresses.

**Why no full fix is possible.** A tap that has not caught up gets a decoy's packet from the middle of a connection. Ordinary or owned, the packet is the same: to pass it risks P1, and to drop it P3. The design chooses P1,
and keeps ports that are down down so that the carrier routes around. A bypass switch for the loss of power is bug 10. `--check` names the cards' limits.
A [warden](../../../docs/operate/warden.md) keeps the link closed until its tap has caught up, so the second loss remains only when another link of the group is missing too.

## A durable watch, which lost

Only the watch need be on the disk, not the claim, and a watch has the client's round trip to spare. A tap that starts empty could then hold back only the flows that it had watched.
The commit "Try a watch that is written to the tap's disk" builds that into the simulated tap. It answers a watch once a keyed hash of the flow's ports has been written, and watches that come during a write share the next.

**The guess above was wrong: the write costs no handoffs.** On a busy VM, 4,815 writes of 4 KiB with `fdatasync` took 0.34 ms at the median, 3.4 ms at p99 and 68 ms at worst. With `refract-sim --seed 1 --runs 20 --faults none`:

| A write takes | Handoffs | `watch_late` |
|---|---|---|
| No write | 9,209 | 19 |
| 1 ms | 8,794 | 15 |
| 10 ms | 9,110 | 23 |
| 30 ms | 9,116 | 22 |

With `--faults wipe-tap` and 1 ms, 8 flows were lost to `dark-link` beside 4,942 handoffs, against 13 beside 4,920. It lost for other reasons:

- **The decoy is heard** if the tap comes back with an old disk, or was removed while it was down. Both are shown by `WatchLog.*` in that commit. The tap cannot tell either from a plain reboot until it has heard its peers, which is the very wait that the disk was to spare.
- The key must outlast the reboot too. Whoever takes the disk can then try an address against the hashes, with 65,536 ports for each decoy.
- The daemon answers the watch, so one dead daemon would stop its whole group's handoffs.

**Test.** `Path.AnOrdinaryFlowLosesNothingAtATapThatIsCatchingUp`, expected to fail.
