# Bug 6043: `decoy add-batch` listed POSTs for a site with no consent

**Found by** a tester (a model), on the real programs.

**How it showed.** The relay dealt the batch, and nothing was said.

**Cause.** Only listed profiles were held to a consent.

**Fix.** Such a batch is refused.

**Test.** `test_a_batch_brings_no_posts_to_a_site_that_has_not_consented`.
