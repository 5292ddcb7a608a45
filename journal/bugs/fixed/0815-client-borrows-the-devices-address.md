# Bug 815: the client sent from the device's address

**Found** in a [trial](../../runs/whole-device-trial.md) by a model. On a link with an IPv6 route and no address, or only a deprecated one, SYNs to decoys left from `fd72:6566:7261::1`. Every user has that address, so it names the product.

**Cause.** Linux takes a source from any interface if the outgoing one has no good one, in IPv4 too. The filter passed all that the client's account sent.

**Fix.** The filter drops both of the device's addresses as sources, whoever sends.

**Test.** `test_a_client_with_no_address_does_not_show_the_devices`.
