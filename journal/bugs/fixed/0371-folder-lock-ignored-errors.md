# Bug 371: a command ran unlocked if the folder's lock failed

**Found** by a developer (a model), by reading.

**Showed** with `flock` failing as on a file system without locks: `bundle` wrote the folder and exited with 0, so two commands could undo each other.

**Cause.** `FolderLock` checked neither `open` nor `flock`.

**Fix.** Either failure ends the command. `stop` has told the nodes by then, as it does when it must wait for the lock.
A client's state folder still goes on where locks do not work, since to refuse would lock its user out.

**Cost.** The operator's folder must be on a file system on which a folder can be locked.

**Test.** `test_a_folder_that_cannot_be_locked_is_not_written_but_holds_up_no_stop`.
