# Bug 6046: after `decoy count`, plain `invite` failed

**Found by** a tester (a model), on the real programs.

**How it showed.** The link would have had 32,966 characters, though one with the other decoy had 2,793.

**Cause.** A link never named fewer sites than `--decoys`.

**Fix.** It names as many as fit, and says so. If the only site is too large, `invite` still fails.

**Test.** None in the repository; the tester's script passes.
