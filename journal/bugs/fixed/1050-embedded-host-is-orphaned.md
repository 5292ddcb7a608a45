# Bug 1050: after a site opted out, no survey looked at its embedded hosts

**Found** by a tester (a model), on the programs of 0.5.0.

**Showed** as "failed: SITE has opted out" and status 1 in every survey. The host stayed listed at addresses that it had left.

**Cause.** The embedder's consent was asked for before anything else, though the lookup, the checks and the sample of files reach only the host.

**Fix.** It is asked for only before visits. So the host is checked and moved as long as its profile holds. Once it must be learned again and cannot be, it is unlisted, and it comes back if the embedder allows visits again.
Keeping it would leave users playing a server that has changed. Learning it from its own front page would give visits that nobody makes.

**Cost.** Such a host is unlisted within 30 days, when its profile is due. A user who has no other decoy then needs the new bundle.

**Test.** `tests/lab/survey/test_survey_embedded.py`: `test_a_host_is_followed_after_its_embedder_opts_out`.
