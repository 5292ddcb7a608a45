# Bug 6099: `drain` refuses a group's last tap while the other is down and not drained

**Found by** a tester (a model), who tried to break the fixes to `refractctl`.

**How it showed.** It says to route users over another tap that is ready, and there is none. Nothing is harmed.

**Cause.** `is_alone` counts every tap that is meant to serve, dead or not.

**Fix.** For `drain`, a tap that is down is no peer, so the other keeps its routes until its flows have ended. `roll` still takes out no tap beside a dead one.

**Cost.** None.

**Test.** `Drain.TakesATapWhosePeerIsDownAndUnroutedForTheLast`
