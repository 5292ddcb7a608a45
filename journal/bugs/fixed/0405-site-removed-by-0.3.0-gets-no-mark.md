# Bug 405: a site that 0.3.0 removed gets no mark when it opts out

**Found by** an independent tester (a model) that tried to break the fix of [bug 394](0394-an-old-starter-outlived-an-opt-out.md).

**How it shows.** Version 0.3.0 removes a site, which opts out after the upgrade. The order exits with 0. A user with the first bundle and no other decoy for pages goes on visiting the site.
A site that is learned anew by the first command after the upgrade loses the mark of its oldest profile likewise.

**Cause.** Version 0.3.0 noted no marks, and `note_former_starters` made them only from profiles that a table or the last state still named.

**Fix.** A folder's first state gets the mark of every copy in `profiles/` that is no site's present profile, and of every earlier profile in the last fleet file.
An opt-out also marks the site's profiles in `State::former`, for a folder whose first state was made without this fix. That was checked once with the two builds, and has no test.

**What lost.** Reading only `State::former` misses the oldest profile of a site that the first change learns anew, or lists again.

**Cost and limit.** The first change parses the old copies once more, and `state.txt` grows by a mark for each. No format changes. A profile of which the folder has no file left gets no mark.

**Tests.** `test_a_site_that_was_removed_before_the_first_state_is_marked_when_it_opts_out` and `test_a_first_change_that_drops_a_sites_oldest_profile_keeps_its_mark`.
