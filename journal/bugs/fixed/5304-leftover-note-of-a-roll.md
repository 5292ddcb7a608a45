# Bug 5304: a leftover `.roll` made the next upgrade do nothing

**Found by** a tester (a model), who followed the guides on the real programs.

**How it showed.** One roll's last node was finished by hand. The next roll restarted 0 of 4 nodes, and exited with 0.

**Cause.** The note belonged to a command, which is the same for every release, and never expired.

**Fix.** It belongs to a command and a version of `refractctl`, for three days after it was last written. A roll names the nodes that it passes over, and one that found nothing to do exits with 1 and deletes the note.

**Cost.** Two upgrades with the same command and version within three days still share an unfinished note.

**Test.** `Roll.DoesNotTakeAnUpgradeThatWasFinishedByHandForItsOwn` and `test_an_old_note_passes_over_no_node`.
