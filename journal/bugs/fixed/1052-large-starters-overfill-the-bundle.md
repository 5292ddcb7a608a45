# Bug 1052: a survey whose sites overfilled the bundle listed none

**Found** by a tester (a model), on the programs of 0.5.0.

**Showed** as 11 sites "learned", and then "nothing was changed". Ten had pictures with very long addresses. Any other change could be refused likewise, even an opt-out that moved a larger 49th decoy up.

**Cause.** The bundle took the first 48 decoys whatever their size, and signing refuses more than 4 MB.

**Fix.** It takes those of the first 48 whose starters fit into 2.25 MB, which is 3.6 MB of text. Relays go by the same `BundleRoom`, and hand the others out as they do those beyond 48.
Having the survey drop sites until the rest fit would have left the opt-out refused.

**Cost.** A bundle that was between 3.6 and 4 MB loses its last decoys at the next change, as a 48th does when another is put before it. Relays of 0.5.0 serve those, but tell no client of them, so upgrade such a station's relays first.
Signing still refuses a first starter that alone is too large, and may refuse a full bundle with over 256 KB of roots, addresses and opt-outs. `decoy cost` still prices the first 48.

**Test.** `tests/operator/test_large_starters.py`, and `ItListsTheFirstDecoysThatABundleHasNoRoomFor` in `tests/relay/catalogue_test.cpp`.
