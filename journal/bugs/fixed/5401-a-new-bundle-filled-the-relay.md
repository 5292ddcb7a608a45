# Bug 5401: a new bundle filled a nearly idle relay (fixed)

**Found by** a tester (a model), on the running programs.

**How it showed.** `refractctl bundle` took a relay from 6% to 100% full. New streams were refused for two minutes, and an absent user's chat was reset to make room.

**Cause.** Each tunnel's control stream got its own copy of the bundle's 470 KB, and an idle client's copy stayed for minutes.

**Fix.** A stream's buffer can refer to bytes that it does not own. Bundles and profiles are sent so, and records are filled straight from the one copy.
To feed the text piece by piece would have hidden its length from the client, which buys room by that, and every other message would have had to queue behind it.

**Cost.** 48 bytes for each stream. A replaced bundle stays in memory until its last tunnel has it, or ends.

**Test.** `MessengerTest.ABundleThatWaitsForAnIdleClientTakesNoneOfTheShardsMemory`.
