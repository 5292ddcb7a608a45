# Bug 3722: ordinary flows lost packets as a warden opened a link

**Found by** the run of [bug 3721](3721-an-owner-acknowledged-less-than-its-decoy.md): three `harmed` flows of 225. Each first lost a packet from its decoy within 40 ms of one link's opening.

**Cause.** While a second link was missing, the warden opened a link as soon as its tap had obeyed the recall. But the recall itself makes a tap hold back for about 0.3 s, so every such opening met a tap that had not caught up. The simulator showed that at the first try.

**Fix.** The warden gives the tap 2 s to catch up. It waits no longer, since a tap with no witness needs 270 s, and learns of no new connection while its link is closed. Only then does clause `dark-link` apply.

**Test.** `Warden.OpensALinkBesideADeadOneOnlyOnceItsTapHasCaughtUp`.
