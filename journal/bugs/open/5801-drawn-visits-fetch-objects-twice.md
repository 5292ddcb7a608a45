# Bug 5801: visits that are drawn from a survey are page loads that no browser makes (open)

**Found by** a tester (a model), on the running programs.

**How it shows.** 50 and 34 of 60 draws of two sites fetched an object twice. None of their 49 recordings each did.

**Cause.** `Pauses::least` takes its threshold from the pauses that it sees, which in a survey are the browser's own hesitations. So a page is cut into scenes, which the draw mixes.

**Not yet tried.** For surveyed pages, cut only at pauses of 1 s. In the tester's trial that gave 0 of 60 on idle cores.

**No test yet.** It takes a survey of dozens of visits by Chromium.
