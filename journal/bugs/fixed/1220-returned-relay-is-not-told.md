# Bug 1220: a relay that was taken for dead keeps its destinations waiting

**Found by** a tester (a model), on the running programs, while trying to break the fix of bug 920.

**How it showed.** A relay was cut off for 8 s. The client reset a chat's program ([bug 1102](1102-cut-off-relay-loses-its-streams.md)), but over a minute after the relay's return the destination had no error. It gets one after 920 s, where it used to be 58.

**Cause.** The client drops such a tunnel unless its relay holds bytes beyond a gap. No flow is left to carry its farewell, so the relay takes the silence for an outage. A client of 0.5.0 that gives up after 45 s leaves its relay likewise.

**Fix.** The client remembers up to four such tunnels, and starts a visit with the farewell after 8 to 16 s, and later every 22 to 45 s. It stops when the relay has heard or has restarted, or after 15 minutes.
The visits keep to the idle budget, and pause while no relay at all answers. In the lab the destination had its reset 10 s after the relay's return.

**Cost.** If a relay stays dead, each user who had a stream there starts about 30 more visits, though no stream is open. Each makes an unused tunnel at another relay. For 2,000 users that comes to 60 flows a second in the whole fleet; it was not measured under load.

**Tests.** `ClientTest.ARelayThatWasCutOffHearsOfAReset*` and `.ARelayThatHasDiedDrawsFewFarewells`.
