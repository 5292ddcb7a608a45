# Bug 358: a survey ignored `Allow`, and unlisted a site that lets robots in

**Found** by an independent tester (a model) that tested the operator's tools.

**Showed** with `Disallow: /` and either `Allow: /$` or `Allow: /`. The site was unlisted, and a user with no other decoy was locked out.

**Cause.** Only the `Disallow` lines for `*` were read.

**Fix.** `io::Robots` follows RFC 9309: the groups for `libcurl`, or else those for `*`; the longest match, with `Allow` winning a tie; `*` and `$`; and one spelling for escaped paths.

**Cost.** A site that closes its front page to `libcurl` by name is now unlisted. One that opens only its front page is learned from that page alone.

**Tests.** `tests/survey/robots_test.cpp`, and `test_a_site_that_opens_only_its_front_page_stays_listed`.
