# Bug 2003: idle tunnels keep a new user out for a minute (open)

**Found by** a tester (a model), on the running programs.

**How it shows.** A relay that was at `max_tunnels` has no stream and no flow left, and refuses a new user for a minute or more. No byte is lost.

**Cause.** A tunnel holds its place until its client has been silent for 58 s. A user who is reading a page looks like one who has left.

**Not tried.** An idle tunnel could give its place up after a few seconds. But its user comes back with no check, so up to three times `max_tunnels` would then browse at once.

**Test.** `AbsenceTest.AnIdleUserSoonLeavesItsPlaceToANewOne` is expected to fail.
