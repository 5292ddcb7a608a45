# Bug 5313: a restored folder crawled a site that had opted out, and invited users to it

**Found by** a tester (a model), who followed the guides on the real programs.

**How it showed.** Before `recover`, `decoy count` fetched 21 MB and only then refused. `invite` named the site.

**Cause.** Only surveys and changes asked the nodes whether the folder is behind.

**Fix.** So do `invite`, `decoy count`, `decoy check`, `profile count` and `profile probe`. Like a survey, `decoy count` also refuses if no node answers. The others go on then, since they are also run where the backplane is out of reach.

**Cost.** Up to 2 s for each, while a node does not answer.

**Test.** `test_a_restored_folder_visits_no_site_and_invites_nobody`.
