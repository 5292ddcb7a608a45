# Bug 35: the decoy's RST was lost where MPLS labels differ by direction

**Found by** reading.

**How it showed.** Not on a real network; the lab has no MPLS. The decoy would keep its socket and retransmit until it gave up. The taps silence all of that, but a route that leaves them (bug 10) then shows data and not only a RST.

**Cause.** A tap turned the decoy's own frame into the RST, and so sent it back under labels that lead to the client.

**Fix.** Labels belong to the destination and not to the flow, so any client's SYN to the decoy shows the right ones. A tap keeps the link header of the latest, by decoy, pair of routers and VLAN, and puts it on the RST.
That needs no room in the entry and no message, which an earlier plan had taken for granted. Each label's TTL is set to 64, or one SYN with a low TTL would spoil the RSTs.

**Cost.** 640 KB at each tap, and three hashes for each SYN to a listed decoy. The table is written only when a header changes.

**A second fix.** A link that carries the decoy's packets, and never a SYN to it, gives its tap no label. That router may have no way to the decoy at all. The tap now sends no RST under the client's labels.
Its daemon hands the RST to the other taps, as a Reset. The one that the client's packets crossed has kept their link header in the entry, and passes it on. It does so only for a flow that was taken over. A tap of 0.5.0 drops such a message.

To have the up tap reset every decoy by itself lost on paper: it does not know which of the client's bytes arrived, and Linux takes a RST only at the exact number.

**Its cost.** On such a link the decoy is reset only while the gate's daemon runs and reaches that tap, even if one label serves both directions. It is silenced either way.

**Test.** `DecoyLinks.*` and `SplitLinks.*`. The lab has no MPLS.
