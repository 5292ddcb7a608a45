# Bug 1706: stopping the client lost uploads at a relay that was 80% full

**Found by** a tester (a model), on the running programs.

**How it showed.** The relay held 16 whole uploads for a server that paused for 85 s. After SIGTERM to the client, five were cut. Nobody was being refused.

**Cause.** From 75% on, a stream that had ended in an error gave its reader 30 s, by a rule of its own in `StreamEnd`. That also caught streams ended by a cut or by the daily cap. From 90% on, abandoned uploads went by another level.

**Fix.** Both rules are gone. All such streams join the stalled uploads, which give way as in [bug 1705](1705-a-failed-tap-sheds-present-users.md).
One that has given way stops counting at once. It used to count until its client had acknowledged the reset, so more went than were needed.

**Cost.** A hung server keeps a reset upload's socket for 15 minutes at a crowded relay too, unless someone needs it.

**Tests.** `AbsenceTest.AStoppedClientsUploadsArrive*`, `.FailedUploadsGiveWayOnly*` and `.SoTheyDoWhenAnotherUserIsBeingRefused`.
