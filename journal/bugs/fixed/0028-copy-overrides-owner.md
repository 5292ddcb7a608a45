# Bug 28: a copy of an entry overrode its owner's own word

**Found by** the simulator, twice in 5 million handoffs. A reviewer (a model) saw by reading that the first repair was half built.

**How it showed.** A live flow was reset: a tap took its relay for restarted.

**Cause.** Any copy from another tap replaced the owner's boot number in the entry, even an older copy at the same epoch.

**Fix.** A copy sets it only in a new entry, at a later epoch, or where it is unknown. Custody, by which the stale copy had travelled, is gone too. It costs nothing.

**Test.** `Path.ACopyDoesNotOverrideTheOwnersOwnWord`.
