# Bug 1006: a successor sends new data in a back-off, and starts that afresh

**Found** by a tester (a model), on the programs of 0.5.0.

**Shows** when a user's link is down for 12 s during a download, and the relay is killed after 6. Repeats that were 0.9 and 1.8 s apart are followed by ones 0.5, 0.9 and 1.8 s apart.
In two runs 22 flows did so, and 3 also sent new data with no ACK between. With no kill, none of 66 did. All of the relay's stalled flows do it together, whatever their decoys.

**Cause.** `Sender::start_at` and `Sender::inherit` always give an open sender with a whole congestion window and no back-off.
Writes that are due also run before `inherit` has counted what is in flight.

**Fix.** The gate notes the last run of repeats: where they start, how many there were, when the first and the last passed, and the pause before the last.
A successor that finds such a run starts in its loss phase, before any write. Its next try is the same segment after twice that pause, less what Linux's timer wheel probably added. Window probes go on likewise.
The first version took the repeats' start for the client's ACK. In the simulator a flow then stalled, whose repeats had come from a successor that had never heard the client. A lower ACK now still counts.

The notes are a `backplane::History`, which also settles bugs 402, 1007 and 1401. They lie in 72 bytes of the will's room that no will ever used.
So the backplane keeps version 5 and the will version 1. A gate of 0.5.0 returns zeros there, and a relay of 0.5.0 does not look.

| Option that lost | Why |
|---|---|
| Guess from the last header and the client's last progress | It cannot tell a first try from a repeat, and a bare ACK replaces that header |
| The owner renews its will | A message and a seal at each timeout and SACK, and the relay may die between a packet and its will |
| A longer ClaimReply | It is already longer than its request by the 88 bytes that some drivers allow |

**Cost.** A gate writes one more cache line for each Emit, and any tap one for each diverted packet. The first inherited pause is right only to within the wheel's step, at most an eighth.

**Test.** `relay_test`: `BackOff.*` lets the first relay live on, and wants the same packets from its successor. It found a lost PSH flag in the first version. `tap_test`: `GateHistory.*`.
