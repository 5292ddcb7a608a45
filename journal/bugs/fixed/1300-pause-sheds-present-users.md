# Bug 1300: a relay's own outage made it drop users who were there

**Found by** a tester (a model), on the running programs.

**How it showed.** Four users filled 80% of a relay's memory. It paused for 65 s, or its tap was cut off, and one user lost 49 streams and part of a finished upload. Nobody had asked for room.

**Cause.** Absent users were shed from 75% on, though nobody is refused below 90%. And the station's own outage counted as their absence.

**Fix.** They are shed only while a new user would be refused, or at the moment when a stream would be. None is shed while the shard hears no tap, or for 30 s after that or after a pause.

**Cost.** Between 75 and 90%, vanished users keep memory that would make others' transfers faster, for up to 15 minutes. A full relay refuses new users for 30 s longer after an outage.
If only some taps are silent, their users still count as absent.

**Tests.** `AbsenceTest.NobodyIsShedWhileNobodyWouldBeRefused` and `.AfterTheShardsOwnOutage*`.
