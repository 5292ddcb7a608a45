# Bug 324: the newest profile of a branch that had removed the site was cut off

**Found** by an independent tester (a model) that tested the operator's tools.

**Showed** as `unknown_profile` for the user with the newest profile, after `recover --from` and `apply`. The site had three earlier profiles, and one branch had relearned and then removed it.

**Cause.** A removed site's profiles were put behind the other branch's, and the list was then cut to three. It made no difference which branch had removed it, or if both had.

**Fix.** Where one branch lists the site, the other's profiles go first and the list grows by them, as it does when both list it. Where both have removed it, their lists are interleaved, so the cut takes the oldest of each.
Never to cut would have been simpler, but the list would then grow with each removal.

**Cost.** Relays keep up to four more profiles of such a site. If both branches removed it and each relearned it more than once, the three that are kept are shared between them.

**Test.** `test_the_newest_profile_of_each_branch_outlives_a_removal` in `tests/operator/test_earlier_profiles.py`.
