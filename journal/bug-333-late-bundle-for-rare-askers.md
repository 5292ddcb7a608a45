# Bug 333: in `no room` a user who asks seldom gets a newer bundle late

**Open. Found** by an independent tester (a model) that tried to break the fix of bug 271.

**Shows** for users who reach only a site for uploads, when a new bundle lists one that would serve. Those who asked every 4 s had it after ten minutes. Of five who asked every 35 or 60 s,
two had it 2 to 3 minutes later, and three had none when the runs ended, 3 and 5 minutes later. From the tenth minute each retry cost 5 to 29 MB, where it had cost 1 to 6.

In the model the delay grows with the bundle, which is why the test of bug 271 missed it. Seconds until the first page:

| Bundle | Pauses of 4 s | 35 s | 60 s |
|---|---|---|---|
| 4 KB | 588 | 602 | 646 |
| 52 KB | 610 | 678 | 712 |
| 100 KB | 630 | 718 | 777 |

**Cause,** by reading. `Planner::errands_in_shortage` buys room for the bundle only for the 10 s of `Shortage::is_in_demand` after each try, and the page that cannot load shares that room.

**No fix was built.** The obvious one spends cover while no program asks, as in bug 270, and needs a bound and a measurement first.

**Lead.** Once a new tunnel's bundle has begun to arrive, fetch it to its end whatever the demand, within a limit of bytes.

**Test.** The expected failure `ScarceRoom.ALargeBundleIsNotLateForAUserWhoAsksSeldom`.
