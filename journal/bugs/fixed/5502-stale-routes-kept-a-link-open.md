# Bug 5502: with long-lived graceful restart, the hook never closed a dead link (fixed)

**Found by** a tester (a model), on the unchanged programs.

**How it showed.** The routers kept a dead link's routes as a last resort. Users were still unserved after 78 s.

**Cause.** BIRD filters routes anew only on a channel that is up (`channel_reconfigure`), so stale ones stayed.

**Fix.** The hook restarts a closed link's session if it is down and still has routes. BIRD leaves one alone that the carrier has disabled.

**Cost.** The carrier loses that last resort while the link is closed.

**Test.** `test_a_dead_links_stale_routes_are_dropped`.
