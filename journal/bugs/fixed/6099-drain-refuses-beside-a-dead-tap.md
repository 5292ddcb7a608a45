# Bug 6099: `drain` refuses a group's last tap while the other is down and not drained (open)

**Found by** a tester (a model), who tried to break the fixes to `refractctl`.

**How it showed.** It says to route users over another tap that is ready, and there is none. Nothing is harmed.

**Cause.** `is_alone` counts every tap that is meant to serve, dead or not.

**Fix.** None yet. Draining the dead tap first avoids it.

**Cost.** None.

**Test.** `Drain.TakesATapWhosePeerIsDownAndUnroutedForTheLast`, an expected failure
