# Bug 5900: the client says "Connected" while no page can load (open)

**Found by** a tester (a model), on the running programs.

**How it shows.** Both relays' uplinks were dead. Every load timed out, and the page stayed "Connected".

**Cause.** The state follows flows, which relays still take over, and not streams.

**Not yet tried.** Say that the service is away once relays have sent a stream away until it failed.

**Test,** expected to fail: `ClientTest.ItIsNotConnectedWhileRelaysSendEveryStreamAway`.
