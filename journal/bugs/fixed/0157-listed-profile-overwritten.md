# Bug 157: a listed profile that was replaced in its own file was lost

**Found** by an independent tester (a model) that tried to break the fixes to the operator's tools.

**Showed** as users who had been away locked out after `profile probe` on the file that `fleet.toml` names, and `apply`.

**Cause.** After `decoy add` or a survey that file is the archived copy itself, and the archive was trusted by name. In a folder with no state, the
new content was taken for the old.

**Fix.** `probe` and `learn` refuse to write to an archived copy, and a change is refused while a replaced profile's copy has another hash; `recover`
fetches it back. Mending it unasked was dropped, since a refused change would then have altered the folder. A folder's first change reads the profiles
from a relay, at the cost of one request for each. A relay of 0.3.0, or one with no node key, cannot be read, so there a profile that is overwritten
before the first `apply` is still lost; the upgrade begins with `apply`.

**Test.** `tests/operator/test_earlier_profiles.py`: `test_the_only_copy_of_a_listed_profile_is_not_lost` and
`test_a_profile_that_was_replaced_before_the_first_state_is_kept`.
