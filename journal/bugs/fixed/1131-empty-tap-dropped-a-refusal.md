# Bug 1131: a tap that was catching up dropped a decoy's refusal

**Found by** a developer (a model), who looked for the cause of [bug 974](0974-fence-dropped-a-refusal.md) elsewhere. It was shown on the data path alone, natively and in the kernel.

**How it showed.** An ordinary connection to a listed decoy whose server was down got no answer across a tap that had started empty, for up to 270 s.

**Cause.** Such a tap passed only connections whose SYN-ACK it had seen, and a refused one has none.

**Fix.** It also passes a RST with an ACK and sequence number 0, which is how a closed port answers a SYN. It takes no note of that, so nothing else passes after it.

**Cost.** The abort of a refracted flow's decoy looks the same once in 2^32. An earlier connection's note is far likelier to fit.

**Test.** `*EmptyTap.PassesADecoysRefusalButNothingAfterIt*`, which fails without the fix.
