# Bug 5205: a parent's device lost resets beyond 500

**Found by** a tester (a model), in 0.6.0.

**How it showed.** After a relay's restart, 204 of 700 idle programs got no error.

**Cause.** The client closed all connections in one turn. Each reset passes through the device's queue, which holds 500 packets unless `refract-device` has lengthened it, and nobody read it meanwhile.

**Fix.** After each close, the client takes what waits in that queue, and handles it after the turn.

**Cost.** About two more reads for each connection.

**Test.** `test_a_lost_relay_resets_more_connections_than_the_devices_queue_holds`
