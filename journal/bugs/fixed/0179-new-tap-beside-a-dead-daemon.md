# Bug 179: a new tap's start stops its group while another tap's daemon is away

**Found** by an independent tester (a model) that tried to break the fix of bug 159.

**Shows** when a tap is added and started just after another's daemon was killed: every flow of the group stays plain, with `fleet_differs`, until that daemon is back.

**Cause.** The data path notes that it has heard the new tap, but only the daemon adds it to the roster.

**Fix.** The data path adds it when it first hears it. The daemon still does the whole sum at every tick, which mends any race between the two. It costs nothing.

**Test.** `Readiness.ANewTapsStartStopsNoTapWhoseDaemonIsAway`.
