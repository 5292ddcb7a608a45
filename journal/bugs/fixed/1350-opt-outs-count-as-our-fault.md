# Bug 1350: embedded hosts stayed listed if they outnumbered the sound sites

**Found** by a tester (a model), who tried the operator's tools on the real programs.

**Showed** after their embedder's opt-out, when they were due to be learned again.

**Cause.** They counted as failures, and where most sites fail none is unlisted.

**Fix.** What follows from an owner's word is no sign of a fault of this machine. It always unlists, and is not counted.

**Test.** `test_embedded_hosts_are_unlisted_though_they_are_most_sites`.
