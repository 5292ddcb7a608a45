# Bug 6096: an edit by hand resumes a relay while `roll`'s command runs for it

**Found by** a tester (a model), who tried to break the fixes to `refractctl`.

**How it showed.** An older copy of the fleet file was applied during the command. The relay took streams, and its restart cut 3 of 4. The roll exited with 0.

**Cause.** The guard is in `set_draining`, which an edit does not pass.

**Fix.** `require_safe` refuses any change but the roll's own that ends the drain of a node whose command may be running.

**Cost.** None.

**Test.** `test_an_edit_does_not_resume_a_node_while_its_command_runs`
