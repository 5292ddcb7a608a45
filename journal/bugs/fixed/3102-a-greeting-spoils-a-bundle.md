# Bug 3102: a bundle was refused if it was copied with other text

**Found by** a tester (a model), on the running programs.

**How it showed.** A greeting, a mail's signature, or a messenger's header between the parts each drew an error.

**Fix.** The client starts at `refract:`, and stops at the length that the bundle states. Of a line with characters that no bundle has, only runs of 32 digits or more count. The signature shows a wrong guess.
Only the bundle is stored, so the sender's name is not. A name alone on a line between two parts still spoils it, and the client says so.

**Tests.** `Bundle.IsFoundInACopiedMessage`, and `test_a_pasted_message_starts_the_client_and_its_bundle_is_kept`.
