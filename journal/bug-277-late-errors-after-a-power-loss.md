# Bug 277: after a relay lost power, some streams got their error late

**Found** by the project's own promise check (part `absences`, seed 183473).

**Showed** for 7 of 122 streams, after 5.05 to 5.71 s. The promise is 5 s, and 0.3.0 took 4.5 s at worst. The slowest client's probes had been won by other relays from 3.6 s on.

**Cause.** Another relay's greeting says that a tunnel is gone. Since a tap can forge one, it is believed only once a record has opened under the new tunnel's key.
But a busy user has another tunnel by then, so the new one was dropped at once as not needed, and its claim with it. The claim held only if greeting and proof came in one read. Otherwise the next probe tried its luck 0.4 s later.

**Fix.** The claim is confirmed whenever the flow is read, whether or not its tunnel is still kept. A forged greeting still ends nothing.

**Wrong guess.** That taps had become slower to call a relay gone. The flows show that they were on time.

**Left.** The error still waits for the record after the greeting, which in some visits is not the very next moment. Probes overlap, so the quickest decides.

**Test.** `Client.AStreamFailsSoonAfterItsRelayHasLostPowerThoughAnotherTunnelIsInUse`. Its site sends no tickets: with them both records came in one packet, and the test passed without the fix. The seed is in `bench promises --again`.
