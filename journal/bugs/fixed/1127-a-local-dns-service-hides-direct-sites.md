# Bug 1127: with a DNS service on the machine, the device reaches no direct site by name

**Found** by a model, while building [whole-device mode](../../decisions/whole-device.md#direct-sites). The program's connection fails, and the client logs why. For the same reason it finds no NAT64.

**Cause.** The client asks the system's resolver. A service such as dnsmasq or systemd-resolved passes that on under its own account, and so into the device, which answers with a made-up address.

**Fix.** The query that reaches the device shows which server the service meant to ask. If the client is looking that very name up, it asks there itself. systemd-resolved is told to ask the device, so its server is read from `/run/systemd/resolve/resolv.conf`.
To exempt the service would let every program's lookups out. To give it the real answer would let programs reach the site's address through the tunnel.

**Cost.** A second lookup, with one server and no TCP. A service that starts from the root servers is not helped.

**Tests.** `test_the_device_reaches_a_direct_site_by_name` and `Dns.ReadsOnlyAWholeAnswerToItsOwnQuery`. dnsmasq stands in for systemd-resolved.
