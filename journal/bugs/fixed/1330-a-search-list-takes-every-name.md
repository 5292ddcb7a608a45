# Bug 1330: a search list sent every name to the provider

**Found by** a tester (a model), in the fix of bug 955.

**How it showed.** With `search user17.isp.com.com com`, which DHCP can set, whole-device mode looked up `blocked.com.user17.isp.com`. The provider learned user, site and relay, and chose the server.

**Cause.** A name that ends in a search domain twice over shows what was meant. Any domain counted, so the network could make a guess under one domain look like that under another.

**Fix.** The longest domain that a name ends in decides. What is left then lies wholly within the name that the program gave.

**Test.** `Dns.NoSearchListLeadsANameIntoTheProvidersZone`.
