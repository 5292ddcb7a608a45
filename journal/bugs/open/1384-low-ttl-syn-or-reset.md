# Bug 1384: a SYN or RST with a low TTL drew no "time exceeded" on a refracted flow (fixed for a RST)

**Found by** a model, as the cost of bugs 5 and 76. It was once listed as K15.

**How it showed.** A censor forges such a segment on a flow's ports. A router on the way to the decoy answers it on an ordinary flow, and nothing comes on a refracted one.

**Cause.** A tap drops every error about its own RST to the decoy, and could not tell that from the censor's. And it forwards no SYN of an owned flow.

**Fix.** A tap's RST now has a mark in its IP ID or flow label: 16 bits of a hash of the flow and its number, under a secret from the key that all nodes share. Every error quotes that field, and the censor never sees such a RST. Errors about the path of any other RST pass.

**Cost.** Taps that differ in version or key do not know each other's resets. During an upgrade or a change of that key, an error about one is heard if a routing loop draws it and it returns by another tap.

**Why the SYN stays.** A tap knows only how many routers lie on the way back from the decoy. The way there may be shorter, with the same input at the tap, and the decoy then accepts the SYN. That was bug 5. Two ways around it lost:

- To silence the SYN-ACK was built, as the second attempt at [bug 215](0215-forged-syn-at-a-watching-tap.md).
- On paper, a tap could spoil the SYN's checksum, and mend it in the error's quote. P1 would then rest on every decoy's checking it. And any outside host could find users by sending such an error, and seeing whether it is mended. A secret in the spoiling stops that, but not a SYN with data that is too long to be quoted whole.

To forward only a SYN with a TTL of 1 is safe, and gains nothing: the censor picks the TTL.

**Test.** `DecoySide.AForgedResetWithALowTtl*`. `SoDoesAForgedSyn` is expected to fail.
