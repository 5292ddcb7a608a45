# Bug 1385: an ICMP refusal from any outside host finds a user (open)

**Found by** a developer (a model), by reading. It has been shown only on the data path, natively and in the kernel.

**How it shows.** A censor's host abroad sends the client an ICMP "unreachable" that quotes one of a flow's segments. It arrives on an ordinary flow, and not on a refracted one.
Unlike [bug 6](bug-006-forged-decoy-packet.md), this needs no forged address, so the carrier's source filter does not stop it.

**Cause.** A tap silences every refusal about an owned flow, whoever sends it, since a firewall in front of the decoy answers from an address of its own (bug 76).

**Why it stays.** A tap does not know which addresses lie on the way to a decoy, so a firewall's refusal and a stranger's look alike. To pass both shows with no probe that the decoy was reset. To drop both on ordinary flows too breaks P3.

**A lead, not built.** A survey could learn from which address a decoy's firewall refuses, and a tap silence only that one. It would be wrong whenever the firewall or the route changed.

**Test.** `DecoySide.AStrangersRefusalFaresAlikeOnOrdinaryAndOwnedFlows`, expected to fail.
