# Bug 320: a removed site was listed again without the address that its users had

**Found** by an independent tester (a model) that tested the operator's tools.

**Showed** after `decoy remove` and a survey of the same site, with IPv6 broken a hop from the operator's machine. The survey exited with 0 and listed the IPv4 address alone, and an IPv6 user got no page.

**Cause.** Since [bug 281](0281-unlisted-site-never-came-back.md) such a site needs only one address that passes. The others stay if they were listed, and that was read from the table, which was gone.

**Fix.** A site that users may hold and that has no table counts as listed at every address in DNS. If DNS fails to answer for a family, the survey lists nothing and exits with 1.
To keep the addresses in the state was rejected: it would not cover what 0.3.0 removed or unlisted.

**Cost.** Such a site may get an address that it never had and that does not work, at which clients lose tries. A port other than 443 must be given again.

**Test.** `test_a_site_that_users_hold_is_listed_again_in_such_an_outage`, which now asks for every address.
