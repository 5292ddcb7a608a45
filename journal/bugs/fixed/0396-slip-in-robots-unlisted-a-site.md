# Bug 396: a slip in `robots.txt` unlisted a site that lets robots in

**Found** by an independent tester (a model) that tested the latest fixes. No release had it.

**Showed** with `User-agent: *`, `Allow /` (no colon), `User-agent: GPTBot`, `Disallow: /`. The daily survey unlisted the site, and a user with no other decoy got no page.
A zero-width space, a Latin-1 no-break space or a `<pre>` before a name still hid a rule, as in [bug 389](0389-unseen-characters-hid-a-robots-rule.md).

**Cause.** The fix of [bug 358](0358-survey-ignored-allow.md) compared a field's whole name. A line that is not recognised ends no group, so another robot's rules joined ours.

**Fix.** A name counts if it contains `user-agent`, `disallow` or `allow`, in that order. The special cases for two characters are gone.

**What lost.** A longer list of characters to take out, which would mend no misspelling.

**Cost.** A field such as `X-Disallow` counted as a rule. That was [bug 406](0406-longer-name-taken-for-a-rule.md), and is mended.

**Test.** `Robots.ASlipDoesNotMakeAnotherRobotsRulesOurs`, `Robots.UnseenCharactersBeforeANameHideNoRule`.
