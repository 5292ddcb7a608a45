# Bug 1224: ordinary IPv6 sites were refused as if a NAT64 served them

**Found by** a tester (a model), on the running programs, while trying to break the fix of bug 935.

**How it showed.** With no translator anywhere, addresses of common forms got SOCKS 2: those that end in 64 zero bits, such as `3ffe:1901:0:38f7::`, and those that end in a word, such as `::face:b00c`.

**Cause.** Trailing zeros make the forms of RFC 6052 regular, and one reading in 16 then falls in 240.0.0.0/4.

**Fix.** A reading that lies in that range or ends in .0 counts only in the relay's own /29, as irregular ones do.

**Cost.** A NAT64 outside that /29 can again be used to reach a closed host with such an address, unless its prefix is in `egress.deny`.

**Left.** `3ffe:4f8:1::a01:1` is still refused, since it is just what a translator's 10.1.0.1 looks like. So are the common forms within the relay's /29. `egress.allow` opens a single address.
The only evidence that no translator serves such an address is silence, of the resolver or of a probe. To open it on that would bring bug 935 back, so it stays closed.

**Tests.** `TranslatorTest.SoDoThoseThatEndInZerosOrReadAsUnassigned`. `SoDoesOneThatOnlyLooksTranslated` is expected to fail.
