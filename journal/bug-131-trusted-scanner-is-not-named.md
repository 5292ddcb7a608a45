# Bug 131: HTTPS scanning is reported as `no station` (partly fixed)

**Found** by an independent tester (a model) that tested the client.

**Showed** behind a box that opens TLS and whose root the computer trusts, as a working antivirus's is. The docs promised `intercepted`. The client said `no station on this network`, and its advice did not name scanning.

**Cause.** The client knows interception only by a failed certificate check. By default a bundle brings no roots, so the box's certificate passes.

**Fix,** of the advice: it now names HTTPS scanning, and the docs say which box gives which state.

**Still open** is the state. That all decoys' chains end at one root proves nothing, since one authority serves much of the web. The bundle would have to name each decoy's issuers, and keep up as sites change them. That was not built.

**Test.** `test_a_box_whose_root_the_computer_trusts_is_named` in `tests/lab/test_networks.py`. It fails outright without the advice, and is expected to fail at the state.
