# Bug 406: a field with a longer name was taken for a rule

**Found by** an independent tester (a model) that tried to break the fix of bug 396, which caused it.

**How it showed.** `DisallowAITraining: /` unlisted a site that lets crawlers in, and locked its user out. `Dissallow` counted as `Allow`.

**Cause.** Any name that contained the word was a rule. The case that would have shown it had been taken out of a test, and is back.

**Fix.** Only a name's ASCII letters count. One that contains the word still ends a group's list of agents, but only the word itself is a rule.
[Bug 414](0414-commented-rule-unlisted-a-site.md) has narrowed that.

**Test.** `Robots.AFieldWithALongerNameIsNoRule`.
