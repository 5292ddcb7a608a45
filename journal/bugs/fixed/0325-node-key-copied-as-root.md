# Bug 325: the guide's cure for a missing node key left files that the relay could not read

**Found** by an independent tester (a model) that tested the operator's tools.

**Showed** as a relay that stayed `down` after its new export was copied in as root, and that could reload nothing.

**Cause.** Under its unit a relay runs as a user of its own, and keys have mode 0600. systemd gives it its folder at a start, but this cure has no restart. The guide named the owner only in another section.

**Fix.** The guide's row now has the `chown`. The relay cannot mend this itself, since it has no right to root's files, and keys must not be readable by all.

**Test.** `test_the_guides_chown_lets_a_relay_read_a_new_key_that_another_user_copied_in` runs the guide's own command. The tester's case passes with that step too, with `setpriv` in place of systemd.
