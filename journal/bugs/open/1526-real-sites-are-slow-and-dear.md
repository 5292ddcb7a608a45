# Bug 1526: by surveyed real sites, pages are slow and chats are dear (open)

**Found** in the project's own measurements, and once listed as K40.

**How it shows.** Pages take 2.2 times the direct time, where the goal is 1.7. A chat costs 30 to 39 MB an hour, where it is 30: see [light use](../../decisions/light-use.md).

**Cause.** Those sites' visits are short, so listening takes a new one every few seconds. [The frontier](../../decisions/page-frontier.md) has what was tried.

**Test.** `Price.OfAChatIsLowThoughEveryVisitIsASmallPage` is the expected failure, at 34 MB an hour. The pages' time has none.
