# Bug 1863: a spare kept the egress address that its host had given up

**Found** by a tester (a model), by reading.

**Showed** in the test below.

**Cause.** It got the addresses of the relay beside it only when it was added.

**Fix.** A draining relay that had the same egress or public addresses as the serving one at its address gets that one's new ones, by whatever change.

**Test.** `test_a_spare_follows_its_hosts_egress_addresses`.
