# Bug 394: an old starter outlived its site's opt-out

**Found** by an independent tester (a model), on the real programs.

**Showed** when a site was learned anew four times and then opted out. A user with the first bundle went on visiting it after getting the new one, also after restarts. With three times there was no visit.

**Cause.** A client knows an opt-out only by the mark of the starter that it holds. The marks were noted when a site left the list, from its profile and the three earlier ones that relays keep.
[Bug 365](0365-untried-decoy-was-dropped.md)'s fix widened it, since a client now also keeps a site that never worked for it.

**Fix.** Whenever a site gets another profile, the state notes the marks of its earlier ones. The bundle still has only the marks of sites that have opted out.

**Cost and limit.** `state.txt` grows by a mark each time a site is learned anew, and the bundle by 8 bytes for each once the site opts out. Nothing removes them.
A starter whose profile was gone from `earlier_profiles` at the folder's first state had no mark: [bug 405](0405-site-removed-by-0.3.0-gets-no-mark.md).

**What lost.** Noting the profile that the last state had misses the first change to a folder of 0.3.0, which has no state. The test showed it.

**Test.** `test_an_opt_out_marks_a_starter_that_relays_no_longer_keep`.
