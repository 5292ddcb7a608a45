# Bug 131: HTTPS scanning was reported as `no station`

**Found** by an independent tester (a model) that tested the client.

**Showed** behind a box that opens TLS and whose root the computer trusts, as a working antivirus's is. The docs promised `intercepted`.

**Cause.** The client knew interception only by a failed certificate check. By default a bundle brings no roots, so the box's certificate passes.

**Fix.** Browsers demand timestamps from Certificate Transparency logs under every public root, and nearly all sites carry them in the certificate. No log takes a scanner's.
So where the client would say `no station`, and its last two certificates passed by the computer's roots and had none, it says `intercepted`. Only the words change: no handshake does.
One root for all decoys would prove nothing, since one authority serves much of the web, and issuers named in the bundle would go stale.

**Limits.** The timestamps are not verified, so a box that copies them still gives `no station`, whose advice names scanning too. No commercial scanner was tried.

**Test.** `test_a_box_whose_root_the_computer_trusts_is_named` in `tests/lab/test_networks.py`, with and without the timestamps.
