# Bug 1723: spare decoys went stale

**Found by** a tester (a model), on the running programs.

**How it showed.** The sites beyond the bundle were learned anew four times while users browsed. A censor then blocked all other decoys, and 4 of 6 users had no page in 70 s.

**Cause.** The client renewed only the starters of decoys in use. Relays refuse a profile that is four behind.

**Fix.** It asks for a spare's new starter whenever it would ask for a missing one.

**Cost.** One starter's bytes for each spare that is learned anew.

**Test.** `Relisting.SoDoSparesThatAreNotInUse`.
