# Bug 6070: a route that the carrier rejects took a link back (fixed)

**Found by** a tester (a model), on the hook as [rewritten](../../decisions/hook-without-configure.md). No release had it.

**How it showed.** `import_where` took nothing longer than /48, and the neighbour announced a /64. When the clients' IPv6 prefix was withdrawn everywhere, the hook opened a cut-off tap's link. The decoy was heard on 13 of 60 IPv4 flows.

**Cause.** The hook asked a closed link for its routes, and went by BIRD's count of those received. That count is taken before the filter.

**Fix.** A switch for each family lets the closed filter accept what `import_where` accepts, as unreachable. So "brings routes" has one meaning for open and closed links.

**Cost.** Such a route stands from its arrival until the link opens, for about a second at most. If the hook dies just then, it stays until the hook's restart. Each look at a link takes two more commands.

**Test.** `test_a_link_is_taken_back_only_for_routes_that_the_carrier_accepts`.
