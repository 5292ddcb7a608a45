# Bug 215: a forged SYN at a tap that holds only the watch draws the decoy's SYN-ACK (open)

**Found by** a developer (a model), by reading. A tester (a model) later showed it on the running programs, with notices lost.

**How it shows.** A flow's client side crosses a tap that is not its gate, and the owner's notice to that tap is lost or late. The gate has reset the decoy. A censor forges a SYN on the flow's ports, and hears a SYN-ACK where an ordinary flow draws a challenge ACK.

**Cause.** That tap cannot know that the claim has won, so it forwards the SYN. Every tap passes a SYN-ACK for another connection, since [silencing it harmed real ones](0031-syn-on-owned-ports.md).

**A fix that was undone,** since it let the decoy be heard with no forgery ([bug 329](../fixed/0329-upload-outran-the-silencing.md)). The decoy keeps its socket until every tap knows. That socket answers the SYN with a challenge ACK, which is silenced, and the owner answers the copy. No message was added or changed:
the gate resets the decoy only once it has the owner notice, and a first owner tells it last.

A prototype that waited for as long as it took was measured with a probe in the simulator (`--faults cut-tap,cut-pair,cut-relay --runs 120`). Flows on which a forged SYN would have been accepted at some moment
fell from 34 in 31,589 to 1 in 31,639. The simulator's decoy lingers after a record that it cannot open, where Linux may reset at once; 4 flows had such a record.

The wait harms a new connection on the same ports, since the old socket refuses its SYN too. With a bound of 2 s, seed 92 had one that got no page: the gate was wiped before it had been told, and the way back moved to a tap that was cut off.
So the owner waits 0.5 s at most, after which a tap that does not hear it passes a SYN anyway. And the gate waits only while it hears the owner.

**What it left.** A copy of the model was given a censor that forges a SYN at a watching tap. It fails without the wait, and passes with it if nothing else goes wrong. It fails again if the decoy gives up its socket by itself,
if the way back moves to a tap that has the notice, or if the client's tap is wiped. In the code there is also the bound.

No rule closes all of these. Take a tap that is cut off behind its watch. In one run the claim wins and the censor forges a SYN. In another the flow stays plain, its client vanishes, and a new connection takes the ports.
The tap sees the same packets in both, so it breaks P1 or P3. The gate could drop the SYN-ACK, but it too cannot tell a forgery from a client that has forgotten the flow, and the owner hears neither.

**An option that lost.** To send a watched flow's SYNs to the relay alone, at any tap but the gate. That trades a leak that needs a lost notice for one that needs no fault:
every tagged flow on a split route is watched for a round trip or more, and a SYN forged then would draw nothing. It would also eat the SYNs of a new connection on a plain flow's ports while a release is lost.

**What it cost.** The gate may reset the decoy one backplane round trip later, or 0.5 s if a tap is away; a packet that it drops meanwhile draws the reset only when it comes again.
A decoy then also gets records that it cannot open: on 5 of 53,044 flows under every kind of fault.

**A second attempt,** in the commit "Try silencing another connection's SYN-ACK early in an owned flow". While a flow is owned, under 3 s old and has its relay, any tap turns such a SYN-ACK into a RST. A real connection's third SYN then comes late enough.
With `refract-sim --faults cut-tap,cut-pair,cut-relay,reroute --runs 120` it harmed no connection in 37,366 handoffs. But it failed `Path.AForgedSynAckReachesTheClientAndLeavesTheOwnerItsFlow`: a SYN-ACK that is forged from outside would find users with no fault at all.
And it mends only a notice that is late. Behind one that stays lost the censor waits 3 s, and with no bound the twin above loses its connection. Taps now [tell each other of SYN-ACKs](1382-reused-ports-at-another-tap.md), which both twins draw alike.

**Test.** `Path.AForgedSynDrawsNoSynAckAtATapThatHoldsOnlyTheWatch` is expected to fail.
