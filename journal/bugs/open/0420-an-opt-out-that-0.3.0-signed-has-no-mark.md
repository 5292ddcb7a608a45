# Bug 420: an opt-out in a bundle that 0.3.0 signed does not end the visits

**Open.** The fix of [bug 391](../fixed/0391-withdrawn-site-lost-at-a-start.md) brought it to bundles that are given by hand.

**Found** by an independent tester (a model) that tried to break that fix, on the real programs.

**Shows** when a site opts out under 0.3.0, and a user who can load no page without it starts 0.4.0 with that bundle, in a folder whose former bundle had the site.
The site got 5 SYNs in each run of 8 s, also after a restart. Before the fix of bug 391 it got none.

**Cause.** Version 0.3.0 signs no marks, so the client takes the site for unlisted, and keeps it as the user's only way to a later bundle.

**Why there is no fix in the client.** A bundle does not say which version signed it, and marks are written only if there are some. So this bundle has the very form of one in which 0.4.0 merely unlists the site.

| Option that lost | Why |
|---|---|
| Drop what any bundle without marks leaves out | That is bug 391 again, at every station with no opt-out. A user who is locked out for good is worse than plain visits that the operator can end. |
| Have 0.4.0 write an empty list of marks, and drop what a bundle without one leaves out | It changes the bundle's format, and still locks users out whenever a station of 0.3.0 unlists their site for a while. |

**What ends the visits.** A bundle that 0.4.0 signs from the same folder has the mark. The client that had sent 5 SYNs in each run was given one by hand, and sent none in two more runs.

**Tests.** `Relisting.NorIfItOptedOutUnderVersion030` is the expected failure. A fix that tells the two bundles apart must also give it the older form. `Relisting.AMarkThatComesOnlyWithTheNextBundleStillEndsTheVisits` shows the way out.

**Looked at again after 0.5.0.** The two bundles are still alike byte for byte, so the client cannot be mended. The station can: its first change signs a bundle with the mark.
Only a user who never gets that one goes on, as in [bug 45](0045-opting-out.md).

**Tried since.** The first option was built. It ends the visits, and fails 12 other cases of `Relisting`, each of which needs a site to be kept.
