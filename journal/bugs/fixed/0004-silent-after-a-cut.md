# Bug 4: two flows were silent for over 35 s after their client's tap was cut off

**Found by** the promise check, in part `taps` with seed 978635.

**How it showed.** The client's tap was cut off for 9.8 s. The client's next try drew nothing either, and the flows were reset after 37 and 39 s of silence.

**Cause.** The silence is the client's own back-off. Its tries during the cut are lost at the tap, the next comes about 19 s after the first, and if that or its answer is lost the next comes at 38 s.
An owner whose own bytes are all acknowledged has nothing to send meanwhile. A real server behind a path that lost the same packets would be as silent; but ordinary flows lose none when a tap is cut off.

**Fix.** A tap that has not heard a flow's owner for 0.5 s keeps the client's last try in its archive. When it is back, its answer to the owner notice names that copy. The owner recalls it if it lacks those bytes,
and takes it as any diverted segment. Its acknowledgement ends the client's backoff, and the client sends the rest at once. To the client this is a server that was paused.

Three cures lost:

- To acknowledge bytes that the owner never got, as a successor does, takes a voice that carries only filler, and adds aborts (bug 18).
- A duplicate ACK does not make a client in backoff send sooner, and no decoy sends one unasked.
- To release the flow changes nothing, as a dead flow too is answered only at the client's next try.

On the real programs that part and seed then had no such flow in 2,703 handoffs. Nor had a run just before the fix, with 1,254 on an overloaded machine, so the tests below are the evidence.

**What is left.** The Recall is sent once for each report, and the ring may have been overwritten. A bare FIN is not kept. The client then waits for its own next try, as before. So it does behind a tap of 0.3.0.

**Cost.** One copy for each such try, in a ring that successors need too. The acknowledgement comes seconds after its segment, and the client takes that for a round trip.

**Test.** `DeadFlowTest.AClientWhoseTapWasCutOffHearsSomethingWhenThatIsBack` and `Path.ATapKeepsAClientsLastTryForAnOwnerThatItDoesNotHear`.
