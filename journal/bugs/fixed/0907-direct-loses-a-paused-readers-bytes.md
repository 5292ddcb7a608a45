# Bug 907: a direct stream lost the bytes of a reader that paused

**Found by** a tester (a model), on the unchanged programs of 0.5.0.

**How it showed.** A program half-closed and read nothing for six minutes. It got 130 KB of 2 MB, and a reset, in 6 of 6 tries.

**Cause.** Both sockets were closed once both FINs were queued. The kernel gives up a socket with no owner after five minutes of a shut window.

**Fix.** As for [bug 906](0906-direct-hides-a-cut-upload.md). `StreamEnd` keeps a socket until its bytes are delivered.

**Test.** `test_a_paused_readers_bytes_are_not_left_to_the_kernel`.
