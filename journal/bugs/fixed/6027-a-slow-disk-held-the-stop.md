# Bug 6027: on a slow disk the notes queued up, and a stop waited for all

**Found by** a tester (a model), in 0.6.0.

**How it showed.** With 5 s for each fsync, a stop took 110 s.

**Cause.** `Saver` queued every version of each note.

**Fix.** A write replaces a waiting one of its name. A note keeps that one's turn, and a bundle goes behind all notes, since those must have what it withdraws. That stop now took 20 s.

**Cost.** A stop still waits for one write of each file.

**Test.** `OnlyTheNewestOfEachNameWaitsForASlowDisk`
