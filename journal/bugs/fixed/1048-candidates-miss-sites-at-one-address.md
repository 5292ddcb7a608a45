# Bug 1048: `decoy candidates` left out busy sites that shared an address

**Found** by a tester (a model), on the programs of 0.5.0.

**Showed** with nine sites of 30 connections each at one address, and one of six elsewhere. Only the quiet one was named.

**Cause.** An address had room for eight names, and a name that found none took one from each of the others. That keeps only names with over a ninth of the hellos, which at a CDN may be none. What was left was then used as a count.

**Fix.** All addresses share room for 100,000 names. A full table forgets its quieter half, as the table of servers does, and nothing else lowers a count.

**Cost.** The bound fell from 400,000 names. A flood of names at one address can now displace quieter names at another, but only 50,000 busier ones can displace a site.

**Test.** `tests/census/census_test.cpp`: `SitesThatShareAnAddressAreAllCountedInFull`. `NeitherAScanNorManyNamesDisplaceASiteOrGrowTheTable` now sends enough names to pass the new bound.
