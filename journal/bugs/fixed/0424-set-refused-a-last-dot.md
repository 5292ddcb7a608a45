# Bug 424: `set NAME.` was refused after `decoy add NAME.`

**Found** by an independent tester (a model) that tried to break the fix of [bug 415](0415-name-with-a-last-dot.md), which caused it. No release had it.

**Cause.** `decoy add` now writes the name without its last dot, and an edit of the fleet file allowed for that dot only in the file.

**Fix.** It compares both names as `config::host_name` spells them.

**Test.** `test_set_takes_a_name_with_a_last_dot`.
