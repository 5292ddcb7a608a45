# Bug 3620: under overlapping faults, drains lose more ordinary packets (open)

**Found by** the promise check's `routed` part, whose bar is no more lost datagrams with a warden than with none.

**Cause.** Outside the routers' restarts, every lost datagram falls between a tap's death and BFD's notice. [The trace](../../runs/routed-losses.md) found three things in the difference:

- **The bug itself.** With one link of three drained, a tap that dies carried half of the traffic, not a third: about 250 datagrams for 180.
- **Chance.** BFD takes 0.2 to 0.3 s, by where in its interval the tap dies. So runs in which no tap dies beside a drained link still differ by 5%, and the bar is then missed about every second time.
- **The lab,** which reported some lost carriers a second late. That is mended.

**Why it stays.** A drain puts that link's traffic on the others. A warden can make up for that only by acting before BFD does, and that [was tried and dropped](../../runs/routed-losses.md#attempts). `may_drain = false` avoids it, and more links in a group make it smaller.

**Test.** `Warden.LeavesNoMoreTrafficOnALinkThanThereIsWithoutIt`, expected to fail.
