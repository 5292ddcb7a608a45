# Bug 1049: surveys and the recorder loaded the pages of a site that had closed `robots.txt`

**Found** by a tester (a model), on the programs of 0.5.0.

**Showed** as 27 loads of a page, at a site that was unlisted for its `robots.txt`, when the host of its pictures was learned again. The recorder did the same in every round.

**Cause.** Such a host is visited by the embedder's pages that its record holds, and only the host's own `robots.txt` was read.

**Fix.** Before each set of visits, the embedder's `robots.txt` is read too, and the pages that it closes are left out. If none is left, the recorder fails, and a survey unlists the host as in [bug 1050](1050-embedded-host-is-orphaned.md).
If the file cannot be read, the host stays as it is.

**Cost.** Five handshakes and one request at the embedder, for each set of visits.

**Test.** `tests/lab/survey/test_survey_embedded.py`: `test_no_page_is_loaded_that_the_embedder_has_closed`.
