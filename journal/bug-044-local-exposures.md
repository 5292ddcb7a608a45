# Bug 44: a secret in a captured path reaches every user, and other exposures (open)

**Found** by a model that read the design.

**Showed** in the test below: a token in one visitor's path is in the profile, which the censor can fetch. The rest of the list is by reading. Any local program can use a proxy that has no password, a web page may find its port by timing,
a phone's password and site names cross the LAN in the clear, and revoked certificates are accepted.

**Cause.** The learner blanks long query values and drops cookies, but keeps paths. A plain visit must ask the real decoy for files that exist.

**Not fixed,** and no fix was built. A token looks like the hash in a static file's name, and on a large site most honest paths are also seen only once. Blanking those would make plain visits draw 404s, which is a tell. The docs say to capture no session that is logged in.

**Test.** `PublicProfile.KeepsNoSecretThatOneVisitorHadInAPath`, expected to fail. The other items have no test.
