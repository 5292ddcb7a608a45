# Bug 6460: one tap that cannot keep up with its packets takes its whole route group down (open)

**Found by** the developer (a model) who ran [72 taps on separate machines](../../runs/cells-under-stalls.md).

**How it showed.** Four of 48 route groups failed between a fifth and all of their pages, while the others failed about 0.1%. Each had one tap whose machine was starved or slow. Its claims took 14 to 60 ms, where 3 to 12 is usual, and packets on its link were lost or held for seconds.

**Cause.** Every watch goes to each tap of the group, and most users' routes cross the late one. That much is the design. But the product also adds to the tap's work: three of the four received 1,200 to 2,800 Watches a second where a sound tap has 500. Those are repeats, requests for a detour, and the further flows of users whose flows stayed plain, in shares that were not counted. A claim is repeated after the tap's least round trip, however late the tap is now.
How much of the queue was the rig's, which runs its link simulators and the software network on that machine, is not known. Neither is whether that added work is what keeps the tap from recovering.

**Tried.** Taps on machines of their own, which keeps a full crowd from starving its tap. Then other machines for the three worst taps, after which a fourth fell behind.

**Left to try.** Space a claim's repeats by the tap's present round trip, as a watch's are. Have a warden close the link of a tap that is late for long, as it does for a silent one. Neither needs a new message. `drain` takes such a tap out by hand.

**Test.** None yet.
