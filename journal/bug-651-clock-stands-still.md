# Bug 651: a lease outlasts a clock that stands still (open)

**Found by** a reviewer (a model) who read the [leases](tap-leases.md). It needs a tap that may be left out.

**How it shows.** A tap stops with its clock, and is left out. It wakes with up to 1.5 s of lease, and passes the decoys of flows that were taken over meanwhile.
It notes them too, so its fence passes them later. A relay that stops so wakes with a word that has run out. A tap that was waited for had neither fault.

**Test.** `Leases.NoDecoyIsHeardAtATapWhoseClockStoodStill`, expected to fail.
