# Bugs 3205 and 3206: a user's exit address changed with no fault

**Found** by a tester (a model), on the real programs.

**How it showed.** A site with four addresses saw one user at three of a relay's four. After a pause of two minutes a user also came from another relay.

**Cause.** The source was chosen by the destination's address, and each new tunnel went to whichever relay the taps preferred.

**Fix and tests.** [One exit address for a sitting](../../decisions/one-exit-address.md).
