# Bug 6001: behind a backplane that it knows to be too narrow, a relay still takes flows (fixed)

**Found by** a tester (a model), on the running programs.

**How it showed.** A relay's port on the backplane fell back to an MTU of 1,500, where 2,000 is required. It showed `tap_narrow`, and went on winning claims. All 23 flows that were judged got one short record, and then nothing for 15 to 27 s. That breaks P4, and marks their users.

**Cause.** Full handshakes stay plain by accident, since the copies of their flight are lost. A resumed one has only short packets. `RouteGroup::may_claim` looks only at silence.

**Fix.** While the long Measures fail, a shard also tries one as long as an Emit of a full segment. It claims nothing at a gate for which that fails. To refuse at every narrow gate would have stopped a station whose paths are only a little short.

**Cost.** None on a sound backplane. Flows that are claimed in the second or two before the trials fail still hang.

**Tests.** `NarrowBackplane.*`.
