# Bug 2045: the first survey after the upgrade lists a site that was unlisted by hand (open)

**Found** by a tester (a model), on the real programs.

**Showed** as `relisted`, and a new bundle.

**Cause.** A record of 0.5.0 does not say who unlisted its site.

**Fix.** None has been tried. The guide says to unlist it again.

**Test.** None yet.
