# Bug 414: a line that is no rule unlisted a site

**Found** by an independent tester (a model) that tried to break the fix of [bug 406](0406-longer-name-taken-for-a-rule.md). 0.3.0 has it too.

**Showed** with `// Disallow: /` or `;Disallow: /` in `robots.txt`, or a group under `User-agent-AI: *`. The daily survey unlisted the site, and its user got no page.

**Cause.** The reader dropped all but letters from a field's name, and took any name that contained `useragent` for that field.

**Fix.** Only the exact name makes an agent or a rule, as in RFC 9309, with blanks and leading HTML tags left aside. A name that resembles one
still parts groups ([bug 396](0396-slip-in-robots-unlisted-a-site.md)), which can only take rules away. That can be an `Allow`: [bug 423](0423-switched-off-agent-parted-a-group.md).

**What lost.** The bare grammar, which brings back bugs 389 and 396; and a list of comment marks, in which each gap unlists a site.

**Cost.** A misspelt `User-agents: *`, or a name with a rarer unseen character than the five that are listed, now says nothing to us, as the RFC has it.

**Test.** `Robots.AFieldWithALongerNameIsNoRule`, `Robots.AFieldWithALongerNameNamesNoAgent`.
