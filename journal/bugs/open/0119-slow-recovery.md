# Bug 119: after a lone crash a new stream takes over 2 s at p99 (open)

**Found** by the promise check: 3.4 s in part `crashes` with seed 550218.

**Traced** by running that seed again after the fix of bug 20, on a machine that was busy with other labs. The p99 was 9.5 s, and the slowest 22 of 422 waits were one user's.

| User | Waits | Median | p99; slowest |
|---|---|---|---|
| The one whose only working decoy is `feed` | 29 | 5.7 s | 14.1 s |
| The other eleven | 393 | 0.6 to 1.0 s each | 1.6; 2.1 s |

**Cause.** A visit to `feed` first has room upward after about 2 s. That user needs a greeting, then such room for the destination, and since the fix of bug 20 such room
again for the first bytes. None of its waits was under 3.1 s. The next crash comes 4 s later, and often takes the new relay first.

**Why it stays.** A visit's gaps may not depend on the payload, or a censor could tell it. Sending the first bytes with the destination would save one wait, but is bug 20, and the
first wait alone passes 2 s. Holding a second tunnel ready would save only the greeting. So the limit cannot be met for a user with no quicker decoy.

**Test.** `Client.ANewStreamWorksSoonAfterACrashThoughItsOnlyDecoyIsSlowToSpeak`, expected to fail.

**Since [frames ride in the first cookie](../../decisions/small-offer.md)** that test's stream, of one byte, works within 2 s if the site has cookies. So the test now uses a site with none. A TLS hello fits no one cookie, and the promise check has not been run again.
