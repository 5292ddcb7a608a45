# Bug 1227: a relay does not notice that one family of its uplink is dead

**Found by** a tester (a model), on the running programs, while trying to break the fix of bug 930.

**How it showed.** A relay lost IPv4 toward the internet and kept IPv6. A chat with an IPv4 site had neither a byte nor an error a minute later.

**Cause.** There is one verdict on the way out, and an answer in either family makes it good.

**Not fixed.** It takes a verdict for each family, and a rule for which users such a relay should send away. Many relays never had IPv6, so a dead family alone cannot close one. That was not built.

**Test.** `UplinkTest.AStreamHearsThatItsOwnFamilyIsCutOff` is expected to fail.
