# Bug 6001: behind a backplane that it knows to be too narrow, a relay still takes flows (open)

**Found by** a tester (a model), on the running programs.

**How it shows.** A relay's port on the backplane fell back to an MTU of 1,500, where 2,000 is required. It showed `tap_narrow`, and went on winning claims. All 23 flows that were judged got one short record, and then nothing for 15 to 27 s. That breaks P4, and marks their users.

**Cause.** Full handshakes stay plain by accident, since the copies of their flight are lost. A resumed one has only short packets. `RouteGroup::may_claim` looks only at silence.

**Not yet tried.** Also try a datagram of one full segment, and claim nothing at a gate for which that fails. To refuse at every narrow gate would stop a station whose paths are only a little short.

**Test,** expected to fail: `NarrowBackplane.NoClaimGoesToAGate*`.
