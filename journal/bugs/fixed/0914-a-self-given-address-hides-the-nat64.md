# Bug 914: a 169.254 address kept the client from finding the NAT64

**Found** by a tester (a model). dhcpcd gives itself such an address and a default route where there is no IPv4. The client said `no network`.

**Cause.** Any IPv4 route passed for a way to the internet.

**Fix.** One whose source is link-local, or borrowed from the device, does not. The resolver is still asked only while nothing else works.

**Test.** `test_with_only_nat64_a_decoy_is_reached_by_its_translated_address[169.254.84.69]`.
