# Bug 906: a direct site's early answer hid a cut upload

**Found by** a tester (a model), on the unchanged programs of 0.5.0.

**How it showed.** A program sent 1 MB to a `--direct` site and half-closed. The site answered early and reset, and the program saw a clean end in 10 of 10 tries. That is [bug 373](0373-early-answer-hid-a-cut-upload.md) again.

**Cause.** Direct streams had their own rule for an end. It lacked `StreamEnd`'s condition that one who has finished sending waits until its bytes are delivered.

**Fix.** That rule is gone. A direct stream has a small tunnel with both ends in the client (`tunnel::Loopback`), and a `StreamEnd` on each side.

An interface between `StreamEnd` and the tunnel would have saved the copies. It was not built, since direct streams would then have needed their own receipts and notices of failure, which is the second rule again.

**Cost.** Three more copies of each byte, and up to 256 KB held for a reader that pauses, as through a relay. A gigabyte over loopback took 1.85, 2.17 and 2.05 s, against 1.94, 1.81 and 2.39 s for 0.5.0, in turn.

**Test.** `test_an_early_answer_hides_no_cut_upload`. `test_random_streams_end_as_they_do_directly` now plays each story by `--direct` too.
