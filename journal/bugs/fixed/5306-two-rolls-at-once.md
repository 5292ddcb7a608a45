# Bug 5306: two rolls at once cut streams

**Found by** a tester (a model), who followed the guides on the real programs.

**How it showed.** One resumed a relay that the other then restarted. 12 to 14 of about 400 streams were reset.

**Cause.** A roll took no lock.

**Fix.** It takes one, and its command's shell holds that too, since a killed roll's command goes on. `resume` and `relay swap` refuse a node whose command is running.

**Test.** `test_no_second_roll_starts_while_the_first_or_its_command_runs`.
