# Bug 1304: one late ACK in TIME-WAIT told a refracted flow

**Found** by a tester (a model), on the running programs. The fix of [bug 1004](1004-short-time-wait.md) had left it.

**Showed** when the server closed first, and a censor sent the client's FIN, a bare ACK at 45 s, and the FIN again at 85 s. All 42 ordinary flows answered with an ACK, and all 12 refracted ones with a RST.
A FIN every 40 s for four minutes told them apart too.

**Cause.** Our socket started its wait again only at a FIN, where Linux does at any ACK. And the relay prolonged it for 130 s at most.

**Fix.** The socket does as Linux. The bound holds only while the shard has more entries than its share of `max_flows`.

**Cost.** A censor can keep up to a third of a shard's entries, and their places at the taps, with one packet a minute for each. Beyond that the bound shows again.

**Test.** `TimeWait.StartsAgainWithABareAck`, `.CanBeKeptUpAsLinuxsCan` and `.CannotBeKeptUpForEverInATableThatFills`.
