# Bug 3104: an outdated relay looks healthy (open)

**Found by** a tester (a model) of 5b999a08.

**How it shows.** A relay that has missed a change is shown as healthy, draws no alert, and stays outdated.

**Cause.** Not traced.

**Tried.** Nothing yet. **Test.** None yet.
