# Bug 1124: with no `arp` family in nftables, the block was left half set

**Found** by a tester (a model), by reading. With an `nft` that refuses the family, `up` stopped after its first table: no client, routes or keeper, and no copy to outlive a firewall's reload.

**Cause.** The fix of [bug 952](0952-arp-shows-the-device.md) made the whole block depend on an optional part of the kernel.

**Fix.** `block` and `down` ask whether the kernel takes the `arp` table, and the keeper is told. Without it, `arp_ignore` is raised to 1 until `down`, which also silences the question from 0.0.0.0 for the device's address.

**Cost.** On such a kernel, the machine no longer answers ARP for its other interfaces' addresses during the block.

**Test.** `test_a_kernel_with_no_arp_filter_blocks_and_hides_the_device_too`. It wraps `nft`; no such kernel was tried.
