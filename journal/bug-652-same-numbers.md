# Bug 652: an earlier connection's note opens a fence (open)

**Found by** the author of the [leases](tap-leases.md), as the clause `same-numbers`, and shown by a reviewer (a model). A tap that is waited for has the watch, and no such fault.

**How it shows.** A tap has noted a connection, and is left out of a later one on the same addresses and ports. If that one's route moves there, and its numbers are near the note's, the decoy is heard.
Linux's initial sequence numbers come round every 275 s, and a note lasts until its place is needed.

**Test.** `Leases.NoDecoyIsHeardOnAFlowWithAnEarlierConnectionsNumbers`, expected to fail.
