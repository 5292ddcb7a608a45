# Bug 6035: one made-up address led to several servers

**Found by** a tester (a model), in 0.6.0.

**How it showed.** A name listed two servers in turn. A program looked it up once, and 8 of its 16 sockets reached the other server.

**Cause.** The relay took the first address of each socket's own lookup.

**Fix.** `ServersInUse` knows the servers to which a tunnel has sockets of each spelling, and a new socket joins the oldest that is still listed. The device spells the names of TCP streams too. See the [decision](../../decisions/one-address-one-server.md). Bug 6240 is what remains.

**Cost.** If the server in use does not answer a dial, the next address waits 1.5 s, and not 250 ms. A user's connections to a name are no longer spread over its servers.

**Test.** `OneServerTest.*`
