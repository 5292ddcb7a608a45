# Bug 337: a daemon's restart passed for a wipe, and a refused flow hung

**Found by** the promise check: one `broken_fallback` in `overlapping` 371724.

**How it showed.** A gate was wiped before a claim reached it, and a second later another tap's daemon was killed. The flow stayed plain, but the other taps held its decoy's packets until the client gave up.

**Cause.** A watch is held once two taps may have forgotten the flow ([bug 13](../open/0013-late-owner-and-held-watch.md)). Each start of a daemon moved the time since which its tap remembers, though the data path had kept everything.
The simulator's taps did not, so it never showed there. In that run a third tap was wiped half a second after the gate was back, which alone might have held the flow.

**Fix.** That time moves only while the tap is not ready. The daemon and the simulator's tap now share that code.

**Test.** `OpenClaim.SoItDoesThoughAnotherTapsDaemonHasRestarted`. It has not been staged on the real programs.
