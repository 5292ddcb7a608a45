# Bug 1405: some habits of TCP are not imitated (open)

**Found** by developers (models), against recordings of Linux; once listed as K11.

**Shows** with a decoy that uses Nagle's algorithm, `TCP_CORK`, a variant of BBR or another kernel, and in 9 of 91 scripts on Linux 6.1. [The manual](../../../docs/design/tcp.md#what-is-not-imitated) has the list.
It also shows after a relay's death. In the test, a successor under BBR sends 10 segments in its first round trip, where the dead relay would have sent 42.

**Cause.** The stack imitates a finite list. A successor guesses its window from what is in flight, and that may be nothing.

**Lead,** not tried. The gate could note how much passed in the last round trip. Its notes are full, so that would cost one of the five SACK blocks.

**Test.** `PacedSuccession.SendsAsMuchInItsFirstRoundTripAsTheDeadRelayWould`, expected to fail. The other items have none.
