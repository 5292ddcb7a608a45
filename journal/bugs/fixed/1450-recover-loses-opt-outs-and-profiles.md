# Bug 1450: `recover` could still lose an opt-out or a profile

**Found** by a reviewer (a model), among what four earlier fixes had left. It was once listed as K56.

| Left by | Cause | Fix |
|---|---|---|
| [253](0253-opt-out-at-a-tap-is-given-up.md) | An opt-out that only a tap held was taken in by a later change, which might not hear the tap before it overwrote it. | `recover` keeps the opt-outs of every branch that it gives up. |
| [368](0368-recover-dropped-an-opt-out-without-a-state.md) | A backup of 0.3.0 does not say whether its opt-out was sent, so all counted as taken back. | One stays unless the site may have been listed again: it has another profile or date, or the state has noted a former starter of it. |
| [409](0409-recover-dropped-an-old-surveys-profiles.md) | A kill after `.fleet.sent` was replaced lost the folder's own profiles. | That file stays as `.fleet.given-up` until the state is written. |

**Left.** If a site of such a backup has been learned again since, an opt-out that was taken back and one that never arrived leave the same files everywhere, so no rule can tell them apart.
The second needs a station whose first state was made from a folder older than the backup. A removed site keeps three earlier profiles in all, whatever the number of branches ([324](0324-newest-profile-of-a-branch-cut-off.md)), as one folder's does.

**Cost.** `recover` no longer allows for a survey of 0.3.0 that ran on through an upgrade and changed no site of the bundle. The guide's first step ends every survey.

**Tests.** `test_an_opt_out_that_reached_only_a_tap_outlives_its_branch`, `test_recover_keeps_an_unsent_opt_out_of_a_backup_of_030`, `test_recover_keeps_the_profiles_of_a_bundle_that_no_node_got`.

**Fix.** Where the two cases cannot be told apart, the opt-out now wins. The [log of refusals](../../decisions/refusals.md) notes each one that is taken back, so only one that an earlier release took back can return, and `recover` names it.

**Test.** `test_an_unsent_opt_out_of_030_is_kept_though_the_site_has_a_newer_profile`.
