# Bug 3105: wrong advice after `stop` (open)

**Found by** a tester (a model) of 5b999a08.

**How it shows.** After `refractctl stop`, an alert advises more checkers.

**Cause.** Not traced.

**Tried.** Nothing yet. **Test.** None yet.
