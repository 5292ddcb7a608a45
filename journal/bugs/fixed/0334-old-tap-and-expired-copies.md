# Bug 334: a 0.3.0 tap that reboots in mid-upgrade is slow to be ready

**Found by** an independent tester (a model) that tried to break the fix of bug 293.

**How it showed.** Only with a table that the load had already overrun (`max_flows` of 256): the old tap was `starting` for over 30 s, and then ready. With 1,024 it took under 13 s. No decoy was heard.

**Cause,** by reading. New taps also send expired entries, which 0.3.0 takes for live ones, and a copy that finds no room is repeated.

**What was done.** The changelog's upgrade says to upgrade such a tap next. The code is unchanged, since none is kept just for old programs.

**Test.** None can exist. What is slow is the tap of 0.3.0, which the tests do not build, and today's programs are unchanged, so there is no fix to take out.
