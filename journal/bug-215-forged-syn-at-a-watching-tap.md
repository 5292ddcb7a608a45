# Bug 215: a forged SYN at a tap that holds only the watch draws the decoy's SYN-ACK (open)

**Found by** a developer (a model), by reading. It has been shown on the data path alone, not on the running programs.

**How it shows.** A flow's client side crosses a tap that is not its gate, and the owner's notice to that tap is lost or late. The gate has reset the decoy. A censor forges a SYN on the flow's ports, and hears a SYN-ACK where an ordinary flow draws a challenge ACK.

**Cause.** That tap cannot know that the claim has won, so it forwards the SYN. Every tap passes a SYN-ACK for another connection, since [silencing it harmed real ones](bug-031-syn-on-owned-ports.md).

**What was tried.** To send a watched flow's SYNs to the relay alone, at any tap but the gate. The test below then passes, and so do the tap's other tests. It was not kept, because it trades a leak that needs a lost notice for one that needs no fault:
every tagged flow on a split route is watched for a round trip or more, and a SYN forged then would draw nothing. It would also eat the SYNs of a new connection on a plain flow's ports while a release is lost.

**What might work.** Not to reset the decoy until every tap has confirmed the notice. Its old socket would answer the SYN with a challenge ACK, which is silenced. That changes when a grant counts as used, so the model
would have to be searched again, and it helps only until the decoy gives up by itself. It has not been tried.

**Test.** `Path.AForgedSynDrawsNoSynAckAtATapThatHoldsOnlyTheWatch`, expected to fail.
