# Bug 651: a lease outlasts a clock that stands still (open)

**Found by** a reviewer (a model) who read the [leases](tap-leases.md). It needs a tap that may be left out.

**How it shows.** A tap stops with its clock, and is left out. It wakes with up to 1.5 s of lease, and passes the decoys of flows that were taken over meanwhile.
It notes them too, so its fence passes them later. A relay that stops so wakes with a word that has run out. A tap that was waited for had neither fault.

**Mended for a suspended machine.** XDP and both daemons read the boot-time clock, which counts a suspension, so the node wakes as from a cut. The client keeps the monotonic one, by which it notices a sleep.
No machine was suspended to try this. `tests/lab/test_leases.py` passed once under `unshare --time --monotonic -1000 --fork`, where mixing the two clocks would show.
A machine that times its sleep by the battery clock can be a second off, which is more than a lease's margin.

**Open for a virtual machine that is paused with its clock.** Its memory and clocks are as they were, so its first packet fares as it would have before the pause. No lead was built.

| Lead | Why not |
|---|---|
| Take a jump in a peer's time stamps for a gap | A decoy's packet can come before any peer's. It would shorten the leak, if the notes made since were dropped too. |
| Ask the peers before passing a connection that is new to the tap | It closes the tap's half, but drops packets of every ordinary connection whose route moves, with no fault at all. |

**Test.** `Leases.NoDecoyIsHeardAtATapWhoseClockStoodStill`, expected to fail.
