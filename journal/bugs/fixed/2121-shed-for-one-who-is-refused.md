# Bug 2121: absent users were shed for someone who was refused all the same

**Found by** a model, as a lead from reading. A developer (a model) showed it in a test.

**How it showed.** An absent user lost its stream to a newcomer who was then refused for lag, a full backplane or its source's limit. So it did when the users who were there left no room anyway, for a new user or a new stream.

**Cause.** Shedding went by the first reason to refuse, and never asked whether it could free enough.

**Fix.** A shard counts the streams that cannot give way. It sheds only if the checks pass with those alone. That count errs low, so nobody is kept out who could have got in.

**Cost.** Absent users' sockets stay longer at a shard that is full without them.

**Left.** Room is still made in vain if buffers and flows tip the balance, or if a stream's destination then turns out to be forbidden or down. A newcomer whose claim loses its race finds the room with its next flow.

**Tests.** `AbsenceTest.NorForANewcomerWhoIsRefusedForAnotherCause` and the two after it.
`test_a_stopped_client_is_an_error*` had relied on the bug: its stream had no room even after the shedding. Its user now holds 12 streams, not 13.
