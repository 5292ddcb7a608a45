# Bug 35: the decoy's RST is lost where MPLS labels differ by direction (open)

**Found by** reading.

**How it shows.** Not seen on a real network; the lab has no MPLS. The decoy would keep its socket and retransmit until it gave up. The taps silence all of that, but a route that leaves them (bug 10) then shows data and not only a RST.

**Cause.** A tap turns the decoy's own frame into the RST, and so sends it back under labels that lead to the client.

**Why it is open.** A fix is possible, and was not built. The right labels are those of the client's SYN, which only the up tap has, and only for some seconds. On split routes the gate has never seen a frame toward that decoy.
The RST would have to travel to the up tap as a new message, and that tap keep a second link header in an entry that has no room left.

**Test.** `Path.AResetHasTheLabelThatLeadsToTheDecoy`, expected to fail.
