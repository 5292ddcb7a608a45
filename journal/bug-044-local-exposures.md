# Bug 44: a secret in a captured path reaches every user, and other exposures (open)

**Found** by a model that read the design.

**Showed** in the test below: a token in one visitor's path is in the profile, which the censor can fetch. The rest of the list is by reading. Any local program can use a proxy that has no password, a web page may find its port by timing,
a phone's password and site names cross the LAN in the clear, and revoked certificates are accepted.

**Cause.** The learner blanks long query values and drops cookies, but keeps paths. A plain visit must ask the real decoy for files that exist.

**Narrowed.** Masking a path would make plain visits draw 404s, so the learner leaves the whole visit out. It does so where a part of a path has 16 characters or more and
mixes digits, capitals and small letters as words do not. Such paths are grouped by their first folder, and the rarest groups go, up to 5% of the visits.
Leaving out every such visit was dropped: a site that names its articles or images by hashes would lose most of its visits, and the rest would be a tell.

**Still open,** for a secret that is short, is made of words, or is of a kind that over 5% of the visits have. No learner can close that: `/a/TOKEN` as a private link and as a public
article give the same capture, byte for byte. Asking the site does not tell either, since such a link works for anyone, and asking may use it up. The docs say to capture no session that is logged in.

**Tests.** `PublicProfile.KeepsNoSecretThatOneVisitorHadInAPath`, and the expected failure `PublicProfile.KeepsNoSecretThatLooksLikeThePathsOfOtherPages`. The other items have no test.
