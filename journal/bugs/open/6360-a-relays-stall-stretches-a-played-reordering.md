# Bug 6360: a relay's stall stretches a reordering that it plays

**Found by** the developer (a model) who built [the detour](../../decisions/detour.md), in `refract-sim --faults kill-relay,pause-relay,reroute --relay-stalls 40 0.3`.

**How it showed.** "An IP ID that no loss explains", on 5 of 17,529 flows. The code before the detour shows it too, on 2 flows in 210 runs.

**Cause.** A relay imitates the path's reordering by holding one packet for a few milliseconds. If it stalls meanwhile, that packet comes 40 ms behind those that overtook it. No path of the simulator does that to a plain flow. The same stall makes many other packets late, which is the stronger mark.

**A cure to try.** Play such a packet as lost once it is long overdue. The departure queue does not know which packets are held for this reason.

**Test.** None.
