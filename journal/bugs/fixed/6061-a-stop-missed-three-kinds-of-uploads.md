# Bug 6061: a stop missed three kinds of closed programs' uploads (fixed)

**Found by** a tester (a model), who tried to break the fix of [bug 6201](6201-a-stop-dropped-a-closed-programs-upload.md).

**How it showed.** The client neither waited nor warned if the site had answered since the close, if the stream was still opening, or if the site was a direct one. Most of each upload was lost.

**Cause.** Only ready streams of the tunnel that still had their program's socket were counted.

**Fix.** The count also has what the tunnel holds of closed streams, a closed program's request whose stream is still opening, and what a direct site has yet to take.

**Cost.** A stop also waits for the rest of an upload that its program has aborted.

**Test.** `AbandonedUploads.TheBytesOfAStreamThatIsClosedCountAsUnsent*`, for the first kind. The other two have only the tester's script.
