# Bug 1385: an ICMP refusal from any outside host finds a user (narrowed)

**Found by** a developer (a model), by reading. It has been shown only on the data path, natively and in the kernel.

**How it shows.** A censor's host abroad sends the client an ICMP "unreachable" that quotes one of a flow's segments. It arrives on an ordinary flow, and not on a refracted one.
Unlike [bug 6](0006-forged-decoy-packet.md), this needs no forged address, so the carrier's source filter does not stop it.

**Cause.** A tap silences every refusal about an owned flow, whoever sends it, since a firewall in front of the decoy answers from an address of its own (bug 76).

**Narrowed.** A tap went by the quote alone, so the censor could address the refusal to a host of its own, and nothing reached the user. Only one that goes to the flow's client is now silenced.

**Why the rest has no fix.** Let a client's segment reach the decoy just behind the handoff, as it does whenever the owner's notice is on its way. In one run a firewall refuses it. In another the censor, who has seen that segment, sends the same bytes from a host with that address.
Every node has the same input in both. To pass it shows a user with no probe, and to drop it shows one to the probe. To drop it on ordinary flows too breaks P3.

| Option, on paper | Why it lost |
|---|---|
| Silence only refusals from the decoy's own network | A firewall answers from its outer address, which is often its provider's. Its users would show with no probe. |
| Silence only those about segments that can have reached the decoy | The censor picks the quote, and the moment. |
| Learn a firewall's address from its refusals of a tap's marked resets | The first one comes too late, and each tap must learn it anew after every change. The mark has 16 bits, so the censor can enter its own host by trying them all. |
| Learn it in the survey | It is wrong whenever the firewall or the route changes, and the fleet file would have to carry it. |

**Test.** `DecoySide.ARefusalToAnotherHostFaresAlikeOnEveryFlow`, and `DecoySide.AStrangersRefusalFaresAlikeOnOrdinaryAndOwnedFlows`, expected to fail.
