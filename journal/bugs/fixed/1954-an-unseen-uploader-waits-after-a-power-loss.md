# Bug 1954: an unseen uploader hears late that its relay has lost power

**Found by** a tester (a model), on the running programs.

**How it shows.** A program whose socket the client cannot see, as on Windows or another machine, is uploading when its relay loses power. None of 3 had an error within 70 s. Before the fix of bug 1611, 2 of 2 had one in 3.9 s. With a socket that can be seen, 3 of 3 still do.

**Cause.** It is a recorded cost of the fix of [bug 1611](1611-closed-uploads-that-are-not-spared.md), and part of open [bug 1108](1108-blocked-upload-hears-late.md). A close may wait behind the unread bytes, and to cut the stream would lose a closed upload. The error comes at the relay's restart, or after 15 minutes.

**Tried.** Nothing beyond the options in those two files.

**Closed as intended,** by [the two rules](../../decisions/final-errors.md). After a loss of power every program waits for the relay's restart or removal. After a kill, one that cannot be seen has its error within 5 s again.

**Tests.** `ClientTest.AfterALossOfPower*`, `AbandonedUploads.AProgramThatCannotBeSeenHears*`.
