# Bug 1026: a full disk or an unreadable cached file stopped the start

**Found by** a tester (a model), on the unchanged programs of 0.5.0.

**How it showed.** A renewed bundle on a full disk, or one profile that gave EIO, ended the client with an error.

**Cause.** At the start every failure of the state folder was fatal, though the client can do without all but the pin.

**Fix.** Notes and profiles that cannot be read are left out, with a warning. A renewed bundle that cannot be stored is used. A first one is not, since it would pin nothing.

**Test.** `test_a_full_disk_stops_neither_a_start_nor_the_days_count` and `StateFolderTest.ANoteThatCannotBeReadIsDoneWithout`.
