# Bug 176: at a station's first start, the slower route group's tap is not ready for 270 s (open)

**Found by** an independent tester (a model) that tried to break the fixes to the taps.

**How it showed.** Two route groups, every node empty, and one group's tap 3 s late. It was not ready for 270 s, and blamed a healthy relay. A tap that is in line
meanwhile drops listed decoys' packets of older connections (bug 33).

**Cause.** A shard takes a start for the station's first only if it has heard every tap when the first one becomes ready (`relay/tenure.hpp`). A tap waits only for its own group.

**Why it is open.** No fix was tried. A shard could decide later, or for each group. But then a restart of all relays and one group's taps, followed at any later time by
the wipe of a tap that they had not heard, would pass for a first start. That widens bug 3's leak to save a wait, and should go through the model first.
Starting all taps before the relays avoids it.

**Test.** `Fleet.AtAStationsFirstStartTheSlowerRouteGroupIsReadyToo`, expected to fail.
