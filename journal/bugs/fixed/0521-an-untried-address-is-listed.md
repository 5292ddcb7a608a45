# Bug 521: an address whose TCP was never tried could be listed

**Found** by an independent tester (a model), in the fix of [bug 421](0421-survey-misses-bbr.md).

**Showed.** A lab site sent with CUBIC over IPv4 and with BBR over IPv6. `decoy check` and a plain `profile probe` refused it. But `profile probe --address` with the IPv4 address passed, and `decoy add` then listed both addresses.

**Cause.** The profile says that a probe passed, and not where. `decoy add`, `decoy import` and `set NAME addresses` took any address. So did an edit of the fleet file, a new port, `unlisted = false`,
and a survey of a removed site, which listed every address in DNS.

**Fix.** Every trial of an address notes its result in the operator's folder, in `passed/HOST/`. The one function that every change goes through looks at each address that was not listed before, and tries one
that has no note. A trial that shows another sender deletes all of that site's notes.

Each half alone would have lost something. Only trying needs root and a way to the site for every change, and a survey during an outage of IPv6 could not give a removed site its old addresses back.
Only notes would have broken the guides' commands for anyone who probes elsewhere than in the operator's folder. The note cannot go into the profile, whose id would change whenever the site moves.

**Left.** What 0.4.0 listed stays untried. A note does not expire, just as a site that was listed by hand is not looked at again. A change that tries an address holds the folder's lock meanwhile, for up to 8 s if that is silent.

**Tests.** `test_an_address_whose_tcp_was_never_tried_is_not_listed`, `test_an_untried_address_stays_only_while_it_is_listed` and `test_an_address_is_tried_when_it_is_listed_by_hand`.
