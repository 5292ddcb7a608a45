# Bug 5903: an idle client stays "Connected" through any outage (open)

**Found by** a tester (a model), on the running programs.

**How it shows.** With nothing to load, the page said "Connected" for as long as it was watched: with the network cut, the machine's link down, or all relays dead.

**Cause.** An idle client starts no flow, so it learns nothing, and the state does not say how old it is.

**Not yet tried.** Show what the client last knew, and when. No traffic should be added for the display.

**Test,** expected to fail: `ClientTest.AnIdleOneIsNotConnectedLongAfter*`.
