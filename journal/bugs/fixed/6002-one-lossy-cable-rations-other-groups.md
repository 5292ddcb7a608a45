# Bug 6002: one tap's lossy cable makes an idle relay ration other route groups (fixed)

**Found by** a tester (a model), on the running programs.

**How it showed.** One of two groups' taps lost 45% of its backplane's frames each way. Their shared relay rationed at a load of 0.00, and the other group's fetches took over 42 s in place of 1. With that cable cut they were not harmed.

**Cause.** `QueueMeter` counts a lost Measure as a queue of 50 ms, even if pings are lost as often. Fewer turns cannot lower that pressure, so the seats fall to their least.

**Fix.** A lost Measure counts as no queue if a ping was lost at about the same time, and pings do not wait. A real queue at one tap still rations all of a shard's groups.

**Cost.** A link that is both full and lossy shows its queue only by the Measures that arrive.

**Test.** `VoiceTest.AGatesCableThatLosesPingsAndPacketsAlike*`.
