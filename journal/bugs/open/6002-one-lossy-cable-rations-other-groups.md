# Bug 6002: one tap's lossy cable makes an idle relay ration other route groups (open)

**Found by** a tester (a model), on the running programs.

**How it shows.** One of two groups' taps lost 45% of its backplane's frames each way. Their shared relay rationed at a load of 0.00, and the other group's fetches took over 42 s in place of 1. With that cable cut they were not harmed.

**Cause.** `QueueMeter` counts a lost Measure as a queue of 50 ms, even if pings are lost as often. Fewer turns cannot lower that pressure, so the seats fall to their least.

**Not yet tried.** Count lost Measures only beyond the pings' own share, and let a tap's queue ration only its own group. Bug 3981 needs the same.

**Test,** expected to fail: `VoiceTest.AGatesCableThatLosesPingsAndPacketsAlike*`.
