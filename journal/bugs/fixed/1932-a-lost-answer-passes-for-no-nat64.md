# Bug 1932: a lost DNS answer passed for "no NAT64"

**Found by** a tester (a model), in the fix of [bug 1125](1125-the-search-for-a-nat64-repeats.md).

**How it showed.** With only IPv6, `hosts: files dns myhostname`, and the resolver down for the client's first 3 s, the client never asked again and stayed cut off.

**Cause.** `getaddrinfo` gives the last source's verdict, so a lost answer can read as a denial.

**Fix.** That fix is undone. To believe only a denial that the client has read itself, it would have to find each system's name server. A sign-in page's wrong denial would still cut it off.

**Cost.** Bug 1125 was open again, until the client came to ask the name servers itself.

**Test.** `test_a_lost_answer_that_the_system_calls_a_denial_is_asked_again`.
