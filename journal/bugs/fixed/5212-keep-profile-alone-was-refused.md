# Bug 5212: `refract-browser --keep-profile` alone was refused

**Found by** a tester (a model), in 0.6.0.

**Cause and fix.** The loop over the options stopped at the last word. It now reads that too, at no cost.

**Test.** `test_an_option_needs_no_browsers_name_behind_it`
