# Bug 3101: with no argument, the client ignored its stored bundle

**Found by** a tester (a model), on the running programs.

**How it showed.** A second start said `no bundle was given`, though the state folder had one.

**Fix.** It takes the stored one if none lies beside the program.

**Tests.** `test_a_pasted_message_starts_the_client_and_its_bundle_is_kept`.
