# Bug 6095: `drain` passes a tap on the way back whose users are quiet (open)

**Found by** a tester (a model), who tried to break the fixes to `refractctl`.

**How it showed.** With split routes and one chat, `drain` called the tap on the way back idle. Then 0 of 3 pages came. This is the rest of bug 5301.

**Cause.** The way back shows only as newly won claims, within a lull of 3 s. A tap that drains wins none.

**Fix.** None yet. A tap should count the packets that pass its open gates, or the claims that it refuses while it drains.

**Cost.** None.

**Test.** None yet.
