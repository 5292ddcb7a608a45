# Bug 5601: a shard took its host's stalls for load

**Found by** a tester (a model), with a patched simulator and lab. The unchanged simulator shows it too.

**How it showed.** With stalls of 40 ms for 30% of the time, every shard rationed all the time while 16% busy, and the station carried 12 pages a second of 30.

**Cause.** A stall counted as lag. Stalls of several machines also passed for a standing queue, so the races that they lost counted too. `Seats::review` forgave both only once the shard rationed, and only while it seemed to sleep.

**Fix.** Lag counts only while the shard runs and stays behind (`Lag`). A queue must stand on one leg of the way to one tap (`StandingQueue`). The pardon in `Seats::review` and the guess from the busy share are gone. [The decision](../../decisions/stalls-are-not-load.md#lag-that-stands) has the figures.

**Cost.** A shard that is stopped for 40 to 70% of the time now takes new users, if no other has room. Their packets are as late as its other users'.

**Tests.** `HandoffTest.AShardThatItsHostStopsFeelsNoPressureAndTakesNewUsers`, `AdmissionTest.StallsAreNoPressureWhileTheShardCatchesUp`, `AStalledShardWithTooMuchToDoRationsBeforeItRefusesEveryFlow` and `NobodyIsRefusedAfterOneLongStall`.
