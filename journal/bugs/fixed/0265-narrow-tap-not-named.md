# Bug 265: nothing told the operator why a relay behind a low MTU got no users

**Found** by a reviewer (a model), by reading.

**Showed** in the relay's test rig. With a tap that only short datagrams reached, the shard reported full load to that route group, by bug 200's fix, while no metric moved and `status` had nothing to say.

**Cause.** The choice of relay counted the trial of long datagrams, and the health counts did not.

**Fix.** The gauge `tap_narrow`, a line in `status` and an alert name the relay, the tap and the MTU. To count it in `tap_silent` would be wrong: such a tap's flows are not left plain, that alert advises removing the tap,
and a station whose every path is a little short would fail `/health` while it works.

**Test.** `SilentGroup.SoItDoesWhereOnlyShortDatagramsPassThoughItHasNoFlow`, and `test_status_names_the_tap_to_which_long_datagrams_are_lost`.
