# Bug 4: two flows were silent for over 35 s after their client's tap was cut off (open)

**Found by** the promise check, in part `taps` with seed 978635.

**How it showed.** The client's tap was cut off for 9.8 s. The client's next try drew nothing either, and the flows were reset after 37 and 39 s of silence.

**Cause.** The silence is the client's own back-off. Its tries during the cut are lost at the tap, the next comes about 19 s after the first, and if that or its answer is lost the next comes at 38 s.
An owner whose own bytes are all acknowledged has nothing to send meanwhile. A real server behind a path that lost the same packets would be as silent; but ordinary flows lose none when a tap is cut off.

**Why it is open.** When the tap is back it reports that the client sent bytes which the owner lacks, but it has not kept them. Three cures were weighed, and none was built:

- To acknowledge them, as a successor does, takes a voice that carries only filler, since the owner's tunnel never got those records. The owner would have to succeed itself, which a reviewer (a model) proposed. That adds aborts (bug 18), and sends an ACK many seconds after its segment.
- A duplicate ACK does not make a client in back-off send sooner, and no decoy sends one unasked.
- To release the flow changes nothing, as a dead flow too is answered only at the client's next try.

The flow's streams go on over other flows.

**Test.** `DeadFlowTest.AClientWhoseTapWasCutOffHearsSomethingWhenThatIsBack`, expected to fail.
