# Bug 3200: a download takes all of a NAT's ports (open)

**Found by** a tester (a model) of 5b999a08.

**How it shows.** Behind a carrier's NAT that gives 512 ports for 120 s each, one download takes them all in 75 s, and other programs then fail.

**Cause.** A transfer opens about seven flows a second, and nothing bounds that.

**Tried.** Nothing yet. **Test.** None yet.
