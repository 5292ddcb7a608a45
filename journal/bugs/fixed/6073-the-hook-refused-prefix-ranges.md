# Bug 6073: the hook refused ranges of prefixes (fixed)

**Found by** a tester (a model), on the hook as [rewritten](../../decisions/hook-without-configure.md). No release had it.

**How it showed.** With `net ~ [ 198.18.0.0/16{16,24} ]` in its file, the upgraded hook did not start, so nothing took a closed link back.

**Cause.** The check of expressions refused every brace. BIRD's grammar has braces in one kind of expression.

**Fix.** A range of lengths is allowed. Other braces are still refused.

**Cost.** None.

**Test.** `test_a_policy_may_have_ranges_of_prefixes`.
