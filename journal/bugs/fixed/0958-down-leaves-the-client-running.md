# Bug 958: `down` now and then left the client running

**Found** by a tester (a model), in about one `down` of 200. Every later `up` then failed.

**Cause.** The kernel wakes a device's reader once, just before reads begin to fail. A quick client read nothing, and slept for good. `down` relied on it to notice.

**Fix.** The client waits for the descriptor's error too. `down` signals the client and waits, and kills it after 10 s. It knows its own client by an inherited descriptor, so it can reach no other.

**Tests.** `test_the_client_ends_with_its_device_though_it_wakes_during_the_removal`, which needs a free core to show the race, and `test_down_ends_a_client_that_has_not_noticed_and_leaves_no_process`.
