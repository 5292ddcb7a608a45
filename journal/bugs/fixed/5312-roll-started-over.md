# Bug 5312: after naming a skipped node, `roll` started over

**Found by** a tester (a model), who followed the guides on the real programs.

**How it showed.** 4 of 5 nodes were restarted again.

**Cause.** It deleted its note before it reported the skips.

**Fix.** The note stays until no node is left.

**Test.** `Roll.GoesOnWithTheNodeThatItSkipped`.
