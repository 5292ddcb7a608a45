# Bug 6025: a direct site with an IPv6 address got 4 s to answer

**Found by** a tester (a model), in 0.6.0.

**How it showed.** With only IPv4, and SYNs lost for 4.5 s, the direct proxy said that the site does not answer.

**Cause.** Each address but the last was given up after 4 s, and the last had no route.

**Fix.** Every address has 30 s, and the next begins beside it after 4 s.

**Cost.** Each address being tried takes a descriptor. With none to spare, the next waits.

**Test.** `test_a_slow_address_is_not_given_up_for_a_later_one`
