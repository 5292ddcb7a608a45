# Bug 1707: a direct site's refusal came as "unreachable"

**Found by** a tester (a model), on the running programs.

**How it showed.** A user with only IPv4 asked for a closed port of a site with both families, and got SOCKS 4 in place of 5.

**Cause.** Only the last address's error was kept.

**Fix.** A refusal at any address outweighs the others' errors, as it does at a relay.

**Test.** `test_a_refusal_outweighs_a_later_address_that_is_unreachable`.
