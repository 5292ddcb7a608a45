# Bug 277: after a relay lost power, some streams got their error late

**Partly fixed.** Found by the project's own promise check (part `absences`, seed 183473).

**Showed** for 7 of 122 streams, after 5.05 to 5.71 s. The promise is 5 s, and 0.3.0 took 4.5 s at worst. The slowest client's probes had been won by other relays from 3.6 s on.

**Cause.** Another relay's greeting says that a tunnel is gone. Since a tap can forge one, it is believed only once a record has opened under the new tunnel's key.
But a busy user has another tunnel by then, so the new one was dropped at once as not needed, and its claim with it. The claim held only if greeting and proof came in one read. Otherwise the next probe tried its luck 0.4 s later.

**Fix.** The claim is confirmed whenever the flow is read, whether or not its tunnel is still kept. A forged greeting still ends nothing.

**Wrong guess.** That taps had become slower to call a relay gone. The flows show that they were on time.

**Left.** The same seed was run again on five cores of a busy machine, where 28% of flows fell back. 11 of 112 streams, in three tunnels, still took 5.2 to 5.5 s.
Each error now came within 0.35 s of the first probe that another relay won. But the probes before it had stayed plain, and some were 0.8 s apart, which fits the back-off after refusals.
No bound can hold while relays refuse probes: the client then sees just what it sees when its relay lives and the station is overloaded, and there streams must be kept. Probes that ignored the back-off would shorten the tail and add to the overload; that was not tried.

A relay that is merely full [now greets probes](../fixed/0346-full-relays-do-not-say-that-a-tunnel-is-gone.md). What still refuses them is a lost race, lateness, a lack of memory or of spare flows, and the limit on a source or a decoy.

**Test.** `Client.AStreamFailsSoonAfterItsRelayIsKilledThoughAnotherTunnelIsInUse`. Its site sends no tickets: with them both records came in one packet, and the test passed without the fix. `*ThoughTheOthersRefuseItsProbes` is an expected failure. The seed is in `bench promises --again`.

**Beside starved relays.** Those refused the probes for their lag, and [now greet them](../../decisions/waiting-pages.md#a-crash-at-60-of-capacity). One that its own work makes that late still refuses.

**Seen again** in [a crash at 60% of capacity](../../runs/last-figures-of-060.md#a-crash-at-peak): 5 of 35 chats had their error after over 5 s, while the survivors left 7% of flows plain. That fits this bug, but was not traced.
