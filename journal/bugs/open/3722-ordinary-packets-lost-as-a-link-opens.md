# Bug 3722: ordinary flows lost packets as a warden opened a link (open)

**Found by** the run of [bug 3721](../fixed/3721-an-owner-acknowledged-less-than-its-decoy.md): three `harmed` flows of 225. Each first lost a packet from its decoy within 40 ms of one link's opening.

**Likely cause.** That link's tap had hung and started again, and a second link was closed. A warden then opens the link before its tap has caught up, and the tap drops older connections. Clause `dark-link` allows that, but the judge counts it apart only for 5 s after the tap's start, and this came after 5.3 s. The judge was left as it is, since nobody has shown that the tap was still catching up.

**Test.** None.
