# Bug 440: a computer that slept for 290 s heard the decoy's RST

**Found by** a tester (a model), on the real programs: 9 of 140 flows after a sleep of 290 s, and none of 72 after 150 s.

**Cause.** The client missed the end of its flow, and woke after the entry had expired. Its next segment reached the decoy, which had no socket and said so. That breaks P1, though a relay's answer would have looked the same.
[Bug 32](../open/0032-decoy-outlives-entry.md) had taught a tap to ask an expired entry about the decoy's packets, but not about the client's.

**Fix.** The same for the client. Its segment brings the entry back as a closed one, and a relay answers it by rule A, if

- both numbers follow those of the last segment that this tap saw of the flow, and
- it echoes a server's timestamp at most 10 s later than that segment did.

The numbers alone are not enough. Linux's initial numbers wrap at 275 s at both ends together, and a lab once reset an ordinary connection for that reason ([abandoned-flows.md](../../decisions/abandoned-flows.md)). Such a connection echoes a time that is minutes later.

The entry had no spare byte. The echo is kept in 16 bits, in quarters of a second, which were won by counting the silenced bytes that the relay still wants.

| Option | Why it lost |
|---|---|
| Entries that live longer | They reset ordinary connections at the wrap, and a sleep has no bound. |
| The client's own timestamp, which the entry already has | Linux gives a later connection between the same hosts the same clock. |
| The gate replaces the decoy's RST with a relay's | It would send the very same bytes a little later. |
| The client aborts its sockets when it wakes | The kernel sends first, and no browser does that. |

**What is left** is bug 32, whose later fix took the last of those options after all.

**Tests.** `OldSocket.AClientThatHasSlept*`, and beside it two that guard later and plain connections.
