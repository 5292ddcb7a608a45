# Bug 428: a withdrawn site that failed once lost its starter

**Found** by an independent tester (a model). It was what the fix of [bug 365](0365-untried-decoy-was-dropped.md) had left.

**Showed** with twelve sites, for a new user who reached only one that a bundle had left out, while the relay was away for 5 s. Five of eight were locked out.

**Cause.** A site outside the bundle that failed before it had ever worked lost its starter, to save memory. Only a relay could send that again.

**Fix.** A site that is worth keeping keeps its starter too. In one more run of the tester's script no user was locked out, but one got a page only after a restart, which was not traced.

**Cost.** A user who cannot otherwise load a page goes on trying such a site, as any of the bundle. Where many of them are dead, a short absence of the relay delays the first page, in the lab by 21 s at the median where it was 3.5 s: [bug 430](0430-dead-withdrawn-sites-delay-the-first-page.md).

**Test.** `Relisting.AnUntriedSiteThatIsLeftOutIsTriedAgainThoughItFails`.
