# Bug 510: a refused flow hung for 26 s or more, where it had hung for 5 to 15

**Found by** a tester (a model), by reading the fix of [bug 450](bug-450-slow-handshakes-got-no-service.md), and then in a unit test. It was never released, and no lab run met it.

**Showed** if a relay was parted from the gate alone just as it claimed, and the way back then moved to another tap. An open claim is never released, and the relay cannot pass that tap's strays to the gate.
The tap can end this by asking the gate. But it heard the relay, so it waited for the longest handshake first, and a client gives up after 30 s. That breaks P4, also for a user whose handshake was quick.

**Fix.** A tap notes that a watch has sent it a stray, and then asks from 5 s after the SYN, as 0.4.0 did for every watch. A relay gives such a handshake no extra time anyway.
Only the time of asking has changed. Answers that know nothing count no sooner than for a silent relay, which may be alive too.

| Option | Why it lost, by reasoning |
|---|---|
| The relay disowns the strays of an overdue claim | A disowned flow is one on which that relay never speaks, but this claim may have won. |
| The gate ends the watches of a relay that it does not hear | The tap that holds the packets would not learn of it. |
| One more bit beside `blanks` | Those bits are written under a lock that forwarding does not take. The note shares the word of `keep_to`, which only a gate uses. |

**Tests.** `HeldWatch.ItSoonGoesOnIfOnlyItsRelayIsPartedFromThatGate`, and its twin `HeldWatch.ButNotIfOnlyTheGrantWasLost`.

## What else was tried against slow handshakes

RESULTS
