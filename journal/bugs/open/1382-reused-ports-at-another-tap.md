# Bug 1382: an ordinary connection on a finished flow's ports was reset at another tap (narrowed)

**Found by** a model, by reading the costs of bugs 381, 338 and 167. It was once listed as K23.

**How it showed.** A connection takes the ports of a refracted flow that has ended, and then moves onto a tap that did not see its handshake. By arithmetic, from one in 20,000 to one in 340 were taken for the old flow and reset.
All of them lost the server's resets ([bug 416](0416-reset-of-a-later-connection.md)) and ICMP refusals.

**Cause.** Each tap learned of a later connection only from its own link, and otherwise guessed by the sequence numbers.

**Fix.** The tap that passes another connection's SYN-ACK on a flow's ports tells the other taps of its group, three times over. Copies of the entry say so too, so a tap that was away or wiped learns it on its return.
The word ends no live flow, since a SYN-ACK can be forged. A tap of 0.5.0 takes it for a stale answer to an inquiry.

To tell of the SYN as well lost on paper. A forged one that never reaches the decoy would then make the gate pass the decoy's resets.

**Cost.** Each SYN-ACK of a used decoy is looked up twice. Each reuse of a flow's ports takes three datagrams to each tap of the group.

**What is left.** The old odds hold if the SYN-ACK crossed no tap or one with no daemon, and at a tap while it is cut off. That tap has the same input as if the old socket spoke, so P1 or P3 gives.
For 270 s, a decoy's packet both of whose numbers fit is silenced at any tap, since the SYN-ACK may have been forged: about one reuse in 500,000.

**Test.** `Reuse.*`. `ItIsUnharmedThoughItsHandshakeCrossedNoTap` is expected to fail.
