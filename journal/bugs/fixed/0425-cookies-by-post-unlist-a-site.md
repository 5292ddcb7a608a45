# Bug 425: the first survey after the upgrade unlists a site that gets its cookies by POST (intended)

**Found** by an independent tester (a model) that tried to break the fix of [bug 413](0413-posts-outlived-a-survey.md).

**Shows** for a site that 0.3.0 surveyed with Chromium, and whose script fetches its cookies by POST. The survey learns it anew with GET alone, finds too few cookies for an offer, and unlists it. A user with only that site gets no page.

**Why it stays.** The old profile makes users send the site POSTs, and a new one has no room for an offer. Either way the site is unfit. Without the fix of bug 413 the same would happen, by reading,
once the profile was 30 days old. So it is a cost of that fix, and the changelog's upgrade steps name it. It has no test of its own.
