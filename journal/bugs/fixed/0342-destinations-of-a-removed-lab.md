# Bug 342: destinations seemed to get no error after their relay was cut off (no bug)

**Found by** an independent tester (a model) that tested the taps and the handoff.

**How it showed.** In two runs a relay was cut off for 8 s. Then 1 of 4 and 8 of 8 destinations had no error in 108 s, though seven of those eight programs had been reset. Eight more runs did not show it.

**Cause.** Almost surely the two runs took down each other's lab. By the times of their logs, they are the only two of which one began while the other was under way, and a lab replaces any other of its name. The names were not logged.
The second began 92 s into the first: after three destinations had had their errors, and before the fourth's program was to close. The first ended 17 s after the second's cut: after the programs had been reset, and before the relay's 58 s were over.
A lab's links go with its relays, so no RST reaches a socket that the script itself holds.

**Shown** by taking a lab down 17 s after such a cut: 8 of 8 programs were reset by 9 s, and 8 of 8 destinations had nothing by 108 s.
In runs that were left alone, on two overloaded cores, all 14 destinations of reset programs had their error at 58 s, and streams that survived ended with their programs.

**Wrong guesses.** [Bug 295](0295-old-acknowledgement-after-a-pause.md) adds only the length of a pause, and the relay was not paused. No contact can be dated later than the present, and the session's timer is set anew each time that it fires.

**Test.** Nothing was changed. `SessionTest.AnAbandonedTunnelResetsItsDestinationsAndLeavesNothing` holds the rule.
