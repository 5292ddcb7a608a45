# Bug 176: at a station's first start, the slower route group's tap is not ready for 270 s

**Found by** an independent tester (a model) that tried to break the fixes to the taps.

**How it showed.** Two route groups, every node empty, and one group's tap 3 s late. It was not ready for 270 s, and blamed a healthy relay. A tap that is in line
meanwhile drops listed decoys' packets of older connections (bug 33).

**Cause.** A shard takes a start for the station's first only if it has heard every tap when the first one becomes ready (`relay/taps/tenure.hpp`). A tap waits only for its own group.

**Fix.** A shard decides for each region, that is for each set of taps that share clients. By itself that would have widened bug 3, since a restart of all relays and one group's taps would pass for a first start.
But taps now say from their records whether they have run before. When the list of taps changes, clients may have changed regions, so what a shard knows of one then holds only if it holds for all.

**Cost.** Another group's service no longer stands in for a group whose taps have all lost their disks while all relays restarted. If taps share clients only through a third, the slower one can still wait.

**Tests.** `Fleet.AtAStationsFirstStartTheSlowerRouteGroupIsReadyToo`, `Fleet.AnotherGroupsFirstStartDoesNotVouchForRelaysThatHaveRestarted`.
