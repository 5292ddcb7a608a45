# Bug 5803: the lab's readers share a browser (open)

**Found by** a tester (a model), on the running programs.

**How it shows.** 5 of 295 readers asked for a missing favicon, against 169 of 169 surveyed visits. That alone scored 100% on one site. It is a tell of the lab's own, and was seen once.

**Cause.** The one browser remembers that the icon is missing.

**Not yet tried.** A browser for each reader. That changes the classifier's bed, so another reader has to check it, and 0.6.0 has to be scored on it too.

**No test yet.** It takes a surveyed lab.
