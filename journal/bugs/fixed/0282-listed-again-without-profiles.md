# Bug 282: a site that was removed and listed again had lost its profiles

**Found** by an independent tester (a model) that tested the operator's tools.

**Showed** with no fault. After `decoy remove` and a survey of the same site every node was ready, and a user who had been away got only `unknown_profile`.

**Cause.** The state's profiles were rebuilt from the fleet file's tables at each change, so a site with no table had no past.

**Fix.** The state keeps the hashes of a removed or opted-out site's profiles, in `former`, and however the site is listed again they become its earlier profiles. A copy that a restored folder lacks is fetched from a relay.
A folder's first state takes them from the copies in `profiles/`, which covers what 0.3.0 removed. To search that folder at every listing was rejected: it grows with each relearning, and a restored one is not whole.

**Cost.** A few hashes in `state.txt` for each former site, for good. The first change parses every copy once.

**Left.** A profile that neither the folder nor the first relay that answers has under its hash's name is lost, and the command warns of it.

**Test.** `test_a_site_that_is_listed_again_has_its_earlier_profiles` and `test_so_has_one_that_was_removed_before_the_first_state`.
