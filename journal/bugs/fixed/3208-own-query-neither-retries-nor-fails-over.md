# Bug 3208: the client's own DNS query neither retried by TCP nor failed over

**Found by** a tester (a model), on the running programs.

**How it showed.** On the whole device with dnsmasq, a direct site failed if its answer was over 512 bytes, or if the first of two upstream servers was down.

**Cause.** The query ignored the truncation bit. And the client learned only the service's first server, because the device answered that one.

**Fix.** A truncated answer is asked for again by TCP. The device refuses the client's own queries, so the service tries its other servers, and the client then asks each in turn.

**Tests.** `test_the_device_reaches_a_direct_site_by_name`, whose answer is now long, and `DeviceTest.RefusesTheClientsOwnQuery*`.
