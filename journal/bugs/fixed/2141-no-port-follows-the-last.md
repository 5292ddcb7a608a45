# Bug 2141: `--listen` at port 65535 gave direct sites a random port

**Found by** a tester (a model), in the fix of [bug 1126](1126-a-page-embeds-a-direct-site.md).

**How it showed.** With `--listen 127.0.0.1:65535` and a `--direct` rule, a proxy that leads around the tunnel listened at a port that nobody had chosen.

**Cause.** The next port wrapped to 0, which stands for any.

**Fix.** As with a [taken port](1931-a-busy-next-port-stops-the-client.md), the client warns and runs without it. To refuse the options would stop a command that 0.5.0 took, and leave a whole device blocked.

**Cost.** Of the direct sites, only private addresses are then served.

**Test.** `test_the_last_port_leaves_direct_sites_none`.
