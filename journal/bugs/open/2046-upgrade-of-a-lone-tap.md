# Bug 2046: the upgrade stops a station with one tap for 270 s (open)

**Found** by a tester (a model), on the real programs.

**Showed** when the tap was upgraded straight after the relays. Clients of 0.5.0 had 5 streams reset and 124 refused.

**Cause.** A wiped tap with no witness waits out a restarted relay's flows, for safety. Its drain does not finish in 150 s either.

**Fix.** None has been tried. The guide now says to wait first. In the tester's run of that, routes were off for 3 s and no stream failed; the censor's view was not checked.

**Test.** None yet.
