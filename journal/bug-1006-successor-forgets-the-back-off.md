# Bug 1006: a successor sends new data in a back-off, and starts that afresh (open)

**Found** by a tester (a model), on the programs of 0.5.0.

**Shows** when a user's link is down for 12 s during a download, and the relay is killed after 6. Repeats that were 0.9 and 1.8 s apart are followed by ones 0.5, 0.9 and 1.8 s apart.
In two runs 22 flows did so, and 3 also sent new data with no ACK between. With no kill, none of 66 did. All of the relay's stalled flows do it together, whatever their decoys.

**Cause.** `Sender::start_at` and `Sender::inherit` always give an open sender with a whole congestion window and no back-off.
Writes that are due also run before `inherit` has counted what is in flight.

**Lead.** No fix was tried. The gate's last header shows a repeat if it starts at the client's ACK and ends before `next_seq`, and a tap reports when the client last advanced.
The time between the two gives the number of timeouts. `succeed` overwrites that header's sequence number and moves its time on, so both must be kept for this.
The sender must then enter its loss phase before any write runs, with its timer counted from that last packet.
With one segment in flight, or after an idle spell, this cannot tell a first try from a repeat. For those the gate would have to report the pause before its last packet, which changes a message.

**Test.** `relay_test`: `ASuccessorGoesOnWithTheDeadRelaysBackOff`, expected to fail.
