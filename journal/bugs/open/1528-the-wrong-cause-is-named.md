# Bug 1528: the client can name the wrong cause (open)

**Found by** testers (models), and once listed as K49.

**How it shows.** A new user of a full station is told `no station`, and one whose decoys are all blocked `no network`. Some TLS scanners give `no station`, and a root that Windows lacks gives `intercepted`.

**Why it stays.** The client gets the same packets in both cases of each pair. A refused flow is a plain visit by P4. To tell a block from an outage it would have to contact some other host, which a censor could look for.

**Test.** `ClientTest.ANewUserIsToldOfAFullStation` is the expected failure.
