# Bug 5804: a survey on a busy machine more than doubles users' page times (open)

**Found by** a tester (a model), on the running programs.

**How it shows.** Browsers took 5.1 to 6.2 times the direct time after a survey on saturated cores, and 2.5 after one on idle cores. Each survey was made once.

**Cause.** Not traced. The survey probably records its own machine's delays as the visitors', and the station then plays them.

**Not yet tried.** Notice such delays, record that visit again, and keep the old profile if no clean one can be had.

**No test yet.** It depends on the machine's load.
