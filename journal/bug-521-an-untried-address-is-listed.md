# Bug 521: an address whose TCP was never tried can be listed (open)

**Found** by an independent tester (a model), in the fix of [bug 421](bug-421-survey-misses-bbr.md).

**How it shows.** A lab site sent with CUBIC over IPv4 and with BBR over IPv6. `decoy check` and a plain `profile probe` refused it. But `profile probe --address` with the IPv4 address passed, and `decoy add` then listed both addresses.

**Cause.** The profile says that a probe passed, and not where. `decoy add`, `decoy import` and `set NAME addresses` take any address. Surveys try every address, and so does a probe without `--address` for those in DNS.

**Leads.** Neither has been built.

- Try each address that a change adds. Those commands would then need root and a way to the site, where today they work on a machine that reaches only the nodes.
- Have `decoy check` and `profile probe` note in the operator's folder which addresses passed, and list no other. The note cannot go into the profile, whose id would change whenever the site moves.

**Meanwhile** run `decoy check NAME --address ADDRESS` for each address that you list by hand.

**Test.** `test_an_address_whose_tcp_was_never_tried_is_not_listed` is expected to fail.
