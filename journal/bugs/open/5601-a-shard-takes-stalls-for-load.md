# Bug 5601: a shard takes its host's stalls for load (open)

**Found by** a tester (a model), with a patched simulator and lab.

**How it shows.** In the simulator, with stalls of 40 ms for 30% of the time, half-idle shards carried 14 pages a second of 30.

**Cause.** Stalls count as lag and as lost races. `Seats::review` forgives them only once the shard rations. Before that, every user gets a turn's lesser cover.

**Not yet tried.** The tester's rough patch, which left stalls out of the pressure, carried 27 to 29. On real daemons it took the median page from 5.4 to 7.0 s down to 4.4 to 4.8.

**Test,** expected to fail: `SeatsTest.AHostsStallsTakeNobodysLargeSeat`.
