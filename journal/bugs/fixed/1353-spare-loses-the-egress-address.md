# Bug 1353: the guide's spare dialled from its host's main address

**Found** by a tester (a model), who tried the operator's tools on the real programs.

**Showed** after `relay add` and `relay swap`, with no warning.

**Cause.** Nothing tied two relays of one host together.

**Fix.** A relay that is added at another's address gets its egress and public addresses, unless it is given others. A swap refuses such a spare that has none.

**Test.** `test_a_spare_dials_from_its_hosts_egress_addresses`.
