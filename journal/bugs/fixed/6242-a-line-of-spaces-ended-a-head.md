# Bug 6242: a line of spaces ended an `http://` answer's head

**Found by** a tester (a model), in 0.6.0.

**How it showed.** The fields behind it landed in the body.

**Cause.** A line was stripped before it was taken for the empty one.

**Fix.** A line that begins with a space or a tab continues a field, even with nothing.

**Cost.** None known.

**Test.** `ALineOfSpacesDoesNotEndAHead`
