# Bugs 6500 and 6501: a kept spelling came round again, and led to the old server

**Found by** a tester (a model), who tried to break the fix of [bug 6240](../open/6240-a-name-that-lists-one-server-at-a-time.md). Both are that fix's, and were never released.

**How it showed.** Behind the whole device, `voip.com` moved to another server. All 28 fresh lookups from 8 to 42 s later led to the old one. For `t.co` one in four did.

**Cause.** Seven letters give 32 kept spellings, which a busy name uses up in 32 s, and a relay holds a kept spelling's server for five minutes. A short name counted through the two letters of the mark, and the relay did not ask how long the name was.

**Fix.** A spelling is kept only at its first use. A name of under nine letters is never kept, by the same rule at both ends. Nine, since a client of 0.6.0 counts through the mark too, and then takes 512 s to come round.

**Cost.** Bug 6240 is back for names of seven and eight letters, and for a name that has had its 128 or more addresses.

**Tests.** `Spelling.NoKeptOneStandsForTwoAddresses`, `Spelling.AShortNameIsNotKeptHoweverItIsSpelled`
