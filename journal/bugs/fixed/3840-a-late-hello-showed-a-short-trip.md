# Bug 3840: a hello that was late on the backplane showed too short a trip

**Found by** a model that read the code, after a cluster's run on split routes had answered 8 of 4,601 flows up to 32 ms sooner than the path allows.

**Cause.** While a tap's pongs are missing, a relay dates its packets by their arrival. That is safe for an answer's time. But the hello's trip began at that date too, and so seemed shorter by the backplane's delay.
A prompt hello that is much quicker than its SYN becomes a new route's distance: staged, a flow on a path of 40 ms was answered in 15. [The proof from a flow's own packets](../../decisions/shortest-trip.md) had the same fault, down to the route's least trip, which one such hello could spoil.

**Fix.** The hello's trip counts from the time that the tap gave, and such a flow offers no further proof. No proof takes a flow below the route's third shortest trip, so one flow's two cannot lower another. One that lies over 3 ms below the route's least shows a false clock, and counts for nothing.

**Not shown** is that this caused those eight. It fits them: each SYN's trip was over a quarter longer than the early answer, and symmetric routes had none. But the run kept no tap's times, and has not been repeated.

**Tests.** `TooSoon.AHelloThatWasLateOnTheBackplaneShowsNoShorterTrip` and `QueuesTest.OneFlowsFalseTripsLetNoOtherFallBelowTheRoute`.
