# Bug 6044: two profiles with the same id stopped every change at every relay

**Found by** a tester (a model), on the real programs.

**How it showed.** `decoy add` was saved, and relays refused it and every later change, also after the site was learned again.

**Cause.** Only relays compared ids, and did so for earlier profiles too.

**Fix.** Every change compares the ids of listed profiles and their starters, which the state keeps. At a relay, a listed profile wins over an earlier one.

**Cost.** The first change after the upgrade reads every profile, and `check` makes every starter.

**Test.** `test_a_profile_that_has_anothers_id_is_refused`. The relay's part has no test of its own.
