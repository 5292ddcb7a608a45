# Bug 108: a raised `streams_per_tunnel` did not reach live tunnels

**Found** by an independent tester (a model) that tested the system under stress.

**Showed** as a tunnel that took 32 streams for the rest of its life, after the limit had gone from 16 to 512.

**Cause.** The tunnel's own bound was copied when it was made.

**Fix.** It is set with the tunnel's budgets, and a reload sets those of every tunnel. Setting it only at a tunnel's next turn still refused the streams of the record that brought that turn.

**Test.** `SessionTest.ARaisedLimitOnStreamsReachesALiveTunnel`.
