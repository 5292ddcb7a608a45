# Bug 1311: a moment of network made the client misname an outage

**Found by** a tester (a model), on the running programs.

**How it showed.** With 0.25 s of network in an outage of 90 s, most clients said `handshakes fail`, `station busy or away` or `slow network`.

**Cause.** The fix of [bug 1105](1105-station-busy-with-no-network.md) left out only flows that had begun before the first unreachable one.

**Fix.** While there is no network, a flow that timed out does not count either if its own site has been unreachable since its last answer.

**Left.** Such a moment can still make the client say `connecting` for 30 to 50 s.

**Test.** `Client.NorDoesOneThatGotThroughInAMomentOfNetwork`.
