# Bug 6221: when all machines stall and are far apart, streams are refused or dialled twice (partly fixed)

**Found by** the developer (a model) who gave the simulator stalls: `refract-sim --faults none --tap-stalls 40 0.3 --relay-stalls 40 0.3 --backplane-ms 8 --runs 100`.

**How it showed.** 37 of the 100 runs failed, some of them by bug 6222. 81 streams found no tunnel, and 89 were dialled at their destination a second time. No byte was wrong or came twice, and no decoy was heard, in 25,088 handoffs.
With the backplane alone, or either kind of stall alone, 20 runs had neither. Real daemons have not been tried for it.

**Cause.** Two, traced flow by flow.

- A plain flow put a quiet tunnel's relay in doubt, and a second tunnel was sought. The same relay answered, and the client dialled its opening streams there again, though that answer showed the relay alive.
- A new client's first flows all stayed plain. Some of its four decoys are untapped or too near, its tries thin out after four failures, and so it made about seven in the 10 s for which a stream waits. Until a relay has answered, that looks exactly like a network with no station.

**Fix, of the first.** A stream is dialled again only at another relay. In 60 runs, second dials fell from 67 to 7; the later runs also had the cures of bugs 5600 to 5602.

**Still open.** 54 streams in those runs found no tunnel. More tries, or a longer wait, would cost every user who has no station data or a late error; neither was tried. The cure is fewer plain flows: 5,209 of that scenario's were `watch_late`.
After three plain flows in a row the taps choose the next relay, so a web server can still be dialled twice.

**Test.** `Fleet.ServesEachStreamAtItsFirstTryWhileAllMachinesStallAndAreFarApart`, an expected failure.
