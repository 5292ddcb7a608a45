# Bug 6120: the hook wrote a file that BIRD could not start with (fixed)

**Found by** two testers (models), partly by reading.

**How it showed.** `--write` succeeded with an empty expression, or one with a no-break space. A file that was not UTF-8, or was nested deeply, gave a traceback. A mistyped `interface` was never noticed, and made the look at the kernel's routes pass.

**Cause.** The hook checked only the type of `may_drain`.

**Fix.** Every key is checked first. If BIRD runs, the hook also has it check the new file, and puts the old one back if only the new one fails. An interface must exist, and have the sessions' neighbours on it.

**Cost.** With BIRD down, an expression that only BIRD can fault is still written.

**Test.** `test_a_bad_file_is_refused_before_anything_is_written`, `test_a_file_that_bird_could_not_start_with_is_refused`, and `test_what_rules_a_closing_out_is_said_before_any_fault`.
