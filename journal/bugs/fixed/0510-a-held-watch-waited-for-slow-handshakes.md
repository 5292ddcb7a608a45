# Bug 510: a refused flow hung for 26 s or more, where it had hung for 5 to 15

**Found by** a tester (a model), by reading the fix of [bug 450](0450-slow-handshakes-got-no-service.md), and then in a unit test. It was never released, and no lab run met it.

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

In labs on four cores of a busy machine, the censor dropped the data of half of all flows, one way or the other, for their first 4 to 15 s. Every packet was recorded at the censor and at the decoy.

| Run | Faults | Handoffs; of them after over 4 s | Decoy heard; wrong bytes | Plain flows; of them those that lost a packet |
|---|---|---|---|---|
| No fault | 0 | 473; 255 | 0; 0 | 88; 0 |
| Two taps, one fault at a time | 28 | 829; 173 | 0; 0 | 1,051; 17 |
| Three taps, mixed routes, faults that overlap | 51 | 1,348; 260 | 0; 0 | 1,847; 19 |
| Three taps, faults that overlap, with this fix | 43 | 720; 165 | 0; 0 | 1,123; 16 |

Taps were cut, wiped, unplugged and routed around, and relays killed and paused. Each loss came in or just after the wipe or cut of a tap, and 50 of the 52 were on slowed flows.
So the clause `held-watch` is met far more often by slow users, as expected. The longest pause after such a loss was 13 s, which was the decoy's own back-off.

**Beside version 0.4.0.** Two stations were upgraded node by node under load and faults, one with its relays first and one with a tap first, and half of the clients were old. In 2,944 handoffs no decoy was heard and no byte was wrong.
A drained and detached tap was ready within 2 s. While an old tap remained, slow handshakes were hardly ever served, and four slow flows lost one flight each after their route had moved. It came again within 0.2 s. That fits an old gate whose watch had lapsed, and was not traced.
