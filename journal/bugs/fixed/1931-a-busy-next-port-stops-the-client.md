# Bug 1931: a taken second port stopped the whole client

**Found by** a tester (a model), in the fix of [bug 1126](1126-a-page-embeds-a-direct-site.md).

**How it showed.** With any `--direct` rule and another program at port 1081, the client ended. Under `up`, that left the machine blocked.

**Cause.** A failure to listen for direct sites was as fatal as one at the main port.

**Fix.** The client warns, and runs without that port. To take any free one would help nobody, since programs would not know it.

**Cost.** Of the direct sites, only private addresses are then served. A client that gets the port still keeps a later program from it.
That is no bug but what any listener does: the manual and the changelog name the port, and `--listen` moves it.

**Test.** `test_a_taken_port_for_direct_sites_does_not_stop_the_client`.
