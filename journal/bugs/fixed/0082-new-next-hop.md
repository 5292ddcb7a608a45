# Bug 82: a new next hop silenced every refracted flow of a link

**Found by** an independent tester (a model) that tested the taps and the handoff.

**How it showed.** The routers at the ends of a link got new Ethernet addresses. 69 of 69 refracted flows heard nothing more, and no ordinary one waited. By the code a new VLAN tag or MPLS label did the same.

**Cause.** A gate copied the SYN-ACK's link header once. The decoy has been reset, so none of the flow's own frames ever shows a new one.

**Fix.** An Emit that says nothing new after a pause marks a flow in trouble. It asks for the header of the next SYN-ACK, of any server, to the client's /24 or /48, and takes it at its next try.
The TTL must be the same, since labels carry it. A header that any SYN-ACK has had in the last second is kept: on a link with two equal next hops a loss would otherwise move refracted flows, and only those.
A closed flow's RST is sent the same way.

Options that lost:

- To forward the client's try, and read the header from the decoy's RST, is exact. But where the way back has left the taps it makes the decoy heard.
- To reverse the client's own header works only on symmetric routes, and not for labels.
- To learn from every frame would slow all of them. A table of all networks would be overwritten before a flow tried again.

**What is left.** A flow stays silent until some connection to its network is accepted across that link. The user's own next flow through this gate is one, if its decoy is as many hops away.

**Cost.** Each SYN-ACK costs two hashes and two reads more, and each tap 470 KB. Flows stall for a few timeouts where ordinary ones do not.

**Test.** `tests/tap/changing_link_test.cpp`. On the real programs 70 of 70 flows were answered within 1.4 s.
