# Bug 408: a refreshed bundle is saved though the disk refuses `decoys`

**Found** by the model that narrowed bug 391, by reading. Another model showed it in the lab.

**Showed** for a user who reached only `app`. `decoys` could not be replaced from before a bundle without `app` came until the client had ended, while other files could. Once `app` was listed again, the next run got no page.
The write is tried again every 5 s and at the exit, and a full disk as a rule refuses the bundle too.

**Cause.** Only `decoys` has what a bundle withdraws, and the bundle that had it is overwritten.

**Attempts,** on paper only.

| Option | Why it lost |
|---|---|
| Hold the bundle back until `decoys` is saved | The next run would not know of its opt-outs, and would visit those sites. |
| Hold back only one with no new opt-out | A lasting fault would then cost the user new keys and a later expiry, which locks out more users. |
| Keep the former bundle in a file of its own until `decoys` is saved | It should work, by the fix of bug 391, but adds to what is stored, and must be written to a disk that is failing. |

**Fix.** A note whose file cannot be replaced is written beside it, as `decoys.spare`, which is read in its place and deleted once the file works again. What refuses one file and takes others goes by its name: a flag, another owner, or a program that holds it open.
A disk that refuses both notes at every try, yet takes the larger bundle, would still lose the site.

**Tests.** `test_nor_does_a_disk_that_refuses_only_the_notes` and `StateFolderTest.ANoteOutlivesAFile*`.
