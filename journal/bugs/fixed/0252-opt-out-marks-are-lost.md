# Bug 252: the bundle lost the mark of a site that had opted out

**Found** by a model, by reading the fix of bug 221.

**Showed** as a bundle with no mark after `recover`, and after `decoy remove` followed by `decoy opt-out`. A client with no other working decoy then went on visiting the site.

**Cause.** Marks were made anew for each bundle, from the profiles that the site's table named. Nodes are not sent those, and a removed site has no table.

**Fix.** The state keeps the marks of each site that is removed or opts out, and the bundle has those of the sites that have opted out. `recover --from` takes in the other branch's,
and makes marks for what that branch still listed. Searching `profiles/` at an opt-out would not outlive the folder, and parses every profile that was ever listed.

**Cost.** About 50 bytes of state for each such site, so a stolen node learns the names of former decoys. A site that 0.3.0 removed had no mark: [bug 405](0405-site-removed-by-0.3.0-gets-no-mark.md).

**Tests.** `test_a_recovered_folder_still_tells_clients_of_an_opt_out` and `test_clients_are_told_of_a_site_that_opts_out_after_it_was_removed`.
