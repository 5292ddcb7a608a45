# Bug 44: a secret in a captured path reached every user, and other exposures

**Found** by a model that read the design.

**Showed** in the test below: a token in one visitor's path is in the profile, which the censor can fetch. The rest of the list is by reading. Any local program can use a proxy that has no password, a web page may find its port by timing,
a phone's password and site names cross the LAN in the clear, and revoked certificates are accepted.

**Cause.** The learner blanks long query values and drops cookies, but keeps paths. A plain visit must ask the real decoy for files that exist.

**Narrowed.** Masking a path would make plain visits draw 404s, so the learner leaves the whole visit out. It does so where a part of a path has 16 characters or more and
mixes digits, capitals and small letters as words do not. Such paths are grouped by their first folder, and the rarest groups go, up to 5% of the visits.
Leaving out every such visit was dropped: a site that names its articles or images by hashes would lose most of its visits, and the rest would be a tell.

That left a secret that is short, is made of words, or is of a kind that over 5% of the visits have. No learner can close that: `/a/TOKEN` as a private link and as a public
article give the same capture, byte for byte. Asking the site for it does not tell either, since such a link works for anyone, and asking may use it up.

**Fix.** A path is public if a logged-out visitor can find it. `profile probe` searches the site from its front page for each path of the profile, and asks only for what it has found named. The rest go, with their visits,
or the profile is refused if those are over 5%. No new profile is listed unprobed. A survey's visitors are logged out to begin with.

Paths that scripts put together are never found, so the operator can name paths with `--public`. It takes no patterns, since `/a/*` would let the secret through again.

**On the way.** The search hung for 30 s at the same page in three runs of three, with the whole answer received and acknowledged. With HTTP/1.1 in place of libcurl 7.88's HTTP/2 it does not, so the crawler uses that.

**Left.** Profiles that are listed already are not searched. The other items above are by reading, have no test, and are unchanged.

**Tests.** `test_a_profile_keeps_only_paths_that_a_logged_out_visitor_finds`, and `PublicProfile.*`.

## What was left, looked at again

| Item | Why it stands |
|---|---|
| A secret path in a profile that was listed earlier | Every user, and so the censor, has fetched it. Nothing can call it back. `profile probe` and `decoy add` stop its further use. |
| A revoked certificate passes | Neither persona's program asks a responder, so a client that did would stand out. Chromium has a pushed list, which a bundle could carry. That was not tried. |
| A phone's password and site names cross the LAN in the clear | A phone's proxy setting speaks plain HTTP or SOCKS, and sends both before the client can say anything. |

`TrustStore.ARevokedCertificateIsRefused`, which puts such a list among the roots, is expected to fail.
