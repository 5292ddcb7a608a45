# Bug 423: a `User-agent` line that was switched off cut our group in two

**Found** by an independent tester (a model) that tried to break the fix of [bug 414](0414-commented-rule-unlisted-a-site.md), which caused it. No release had it.

**Showed** with `// User-agent: *` inside the group for all. An `Allow: /` behind it was lost, which unlisted the site, and a `Disallow: /` behind it was not obeyed.

**Cause.** A name that only resembles `User-agent` ended the group, and began none.

**Fix.** Such a line is passed over if it differs only in what are no letters, and names an agent of the present group. Whether it is a slip or a comment, the rules behind it are that agent's.

This fix and those of bugs 396 and 414 are now one rule: a line that only resembles a field may be a slip or a comment, so a robot gets only the rules that are its own on both readings.

**What lost.** To take every line that starts with punctuation for a comment: the rules behind `// User-agent: other` would then be ours, and could unlist the site.

**Test.** `Robots.OurOwnAgentsLineThatIsSwitchedOffPartsNoGroup`.
