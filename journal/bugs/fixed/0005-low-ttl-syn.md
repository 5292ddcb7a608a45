# Bug 5: one SYN with a low TTL made the decoy heard

**Found by** reading, in an earlier review. An independent tester (a model) that tested the taps then showed it on the real programs.

**How it showed.** Where the way back from a decoy had four more routers than the way there, a SYN with a TTL of 3 drew the decoy's SYN-ACK on 76 of 76 refracted flows, and on none of 66 others.

**Cause.** A tap forwards a segment that it expects to die on the way, so that a router answers as on an ordinary flow. It guesses the routers from the decoy's TTL.
A SYN that arrived after all found no socket, and its SYN-ACK passed as a new connection's.

**Fix.** A SYN of an owned flow is never forwarded. With such a TTL it is dropped and not given to the relay, whose challenge ACK could be an answer that no decoy could have sent.
Any other segment that arrives draws a RST, or a firewall's refusal, and both are silenced.

A reviewer (a model) had tried to silence the SYN-ACK at the gate instead. That broke P3 six times in 300 simulated runs: the gate cannot tell it from a real new connection's.

**Cost.** Such a SYN draws no "time exceeded", which an active censor can notice. The threat model lists that. The decoy is no longer heard.

**Test.** `Path.ASynOfAnOwnedFlowIsWithheldWhateverItsTtl`.
