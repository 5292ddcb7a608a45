# Bug 105: a failed reload was never tried again

**Found** by an independent tester (a model) that tried the operator's tools by the guides.

**Showed** on nodes whose files were copied one by one. The fleet file came before its key, and was never loaded, while the relay handed out the new
bundle and `/health` said 200.

**Cause.** The files counted as seen before the reload had succeeded.

**Fix.** A failed reload is tried every 2 s, logged once, and shown on `/health`. A relay hands out no bundle whose key it does not hold. Cost: a node
with a broken fleet file says 503 although it still works by its old settings.

**Test.** `tests/lab/test_backup.py`: `test_a_failed_reload_shows_and_is_tried_again`.
