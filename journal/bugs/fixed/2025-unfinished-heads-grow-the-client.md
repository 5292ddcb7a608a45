# Bug 2025: unfinished heads grew the client without a useful bound

**Found by** a tester (a model), on the running programs.

**How it showed.** 3,000 connections with no password each sent an unfinished head of 300 KB, and the client held them all.

**Cause.** Each head had a bound, but only the descriptors bounded their number.

**Fix.** At most 128 connections without a stream may hold over 16 KB. A further one is reset, before anything of it has gone to a site.

**Cost.** Whoever can reach the proxy's port can keep other programs' long heads out. Short ones are not affected.

**Test.** `tests/lab/test_long_heads.py`.
