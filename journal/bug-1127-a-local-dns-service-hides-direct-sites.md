# Bug 1127: with a DNS service on the machine, the device reaches no direct site by name (open)

**Found** by a model, while building [whole-device mode](whole-device.md#direct-sites). The program's connection fails, and the client logs why. For the same reason it finds no NAT64.

**Cause.** The client asks the system's resolver. A service such as dnsmasq or systemd-resolved passes that on under its own account, and so into the device, which answers with a made-up address.

**Not fixed.** To exempt the service would let every program's lookups out. The untried lead is for the client to ask the upstream server itself, whose address each service keeps in another place.

**Test,** expected to fail: `test_the_device_reaches_a_direct_site_by_name[127.0.0.1]`. Its other case, with the router as name server, passes.
